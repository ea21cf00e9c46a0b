import assert from "node:assert/strict";
import { chromium } from "playwright-core";

/**
 * Opens the first page and calls test. Any script error, policy violation, failed request or request to
 * another origin fails the run.
 * @param {(page: import("playwright-core").Page) => Promise<void>} test
 * @param {import("playwright-core").BrowserContextOptions} [options]
 */
export async function runOnPage(test, options) {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  try {
    const page = await browser.newPage({ viewport: { width: 1360, height: 800 }, ...options });
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
    page.on("request", (request) => request.url().startsWith(process.env.PAGE_URL) || problems.push(request.url()));
    page.setDefaultTimeout(150_000);
    await page.goto(process.env.PAGE_URL);
    await test(page);
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
}

/** Waits until the view with heading has loaded without an error, and takes its screenshot if requested. */
export async function waitForView(page, heading, screenshotName) {
  await page.getByRole("heading", { name: heading }).first().waitFor();
  await page.locator("main:not(:has(.loading))").waitFor();
  assert.deepEqual(await page.getByRole("alert").allTextContents(), []);
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.mouse.move(0, 0);
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${screenshotName}.png`, fullPage: true });
  }
}

export const openTab = (page, name) => page.getByRole("navigation").getByRole("link", { name }).click();
