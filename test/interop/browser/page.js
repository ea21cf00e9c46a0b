import assert from "node:assert/strict";
import { chromium } from "playwright-core";
import { formatTraceID } from "./cluster.js";

/**
 * Opens the first page and calls test. Any script error, policy violation, failed request or request to
 * another origin fails the run.
 * @param {(page: import("playwright-core").Page) => Promise<void>} test
 * @param {import("playwright-core").BrowserContextOptions} [options]
 */
export async function runOnPage(test, options, { allowsFailedRequests = false } = {}) {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  try {
    const page = await browser.newPage({ viewport: { width: 1360, height: 800 }, ...options });
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("console", (message) => message.type() === "error" &&
      !(allowsFailedRequests && message.text().startsWith("Failed to load resource")) && problems.push(message.text()));
    page.on("request", (request) => request.url().startsWith(process.env.PAGE_URL) || problems.push(request.url()));
    page.setDefaultTimeout(Number(process.env.TIMEOUT_MILLISECONDS ?? 150_000));
    await page.goto(process.env.PAGE_URL);
    await test(page);
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
}

/** Waits until the view with heading has loaded without an error, and takes its screenshot if requested. */
export async function waitForView(page, heading, screenshotName, { allowsErrors = false } = {}) {
  await page.getByRole("heading", { name: heading }).first().waitFor();
  await page.locator("main:not(:has(.loading))").waitFor();
  if (!allowsErrors) assert.deepEqual(await page.getByRole("alert").allTextContents(), []);
  if (screenshotName && process.env.SCREENSHOT_DIRECTORY) {
    await page.mouse.move(0, 0);
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${screenshotName}.png`, fullPage: true });
  }
}

export const openTab = (page, name) => page.getByRole("navigation").getByRole("link", { name }).click();

export const getCard = (page, heading) =>
  page.locator("section.card", { has: page.getByRole("heading", { name: heading, level: 2 }) });

export async function openRoute(page, route, heading, screenshotName) {
  await page.goto(process.env.PAGE_URL + route);
  await waitForView(page, heading, screenshotName);
}

export async function submitField(page, label, text) {
  await page.getByLabel(label, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

export async function findTrace(page, number, screenshotName) {
  await submitField(page, "Trace ID", ` ${formatTraceID(number).toUpperCase()} `);
  await waitForView(page, `Trace ${formatTraceID(number)}`, screenshotName);
}
