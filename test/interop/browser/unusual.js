// Every view shows markup in spans as text, and the waterfall survives cycles and deep chains.
import assert from "node:assert/strict";
import { findTrace, openTab, runOnPage, submitField, waitForView } from "./page.js";

const markupName = process.env.MARKUP_NAME;

async function checkMarkupIsText(page, heading, screenshotName) {
  await waitForView(page, heading, screenshotName);
  assert.ok((await page.locator("main").textContent()).includes(markupName), screenshotName);
  assert.equal(await page.locator("main :is(img, script)").count(), 0);
  assert.equal(await page.title(), "flowdedup");
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), screenshotName);
}

await runOnPage(async (page) => {
  await openTab(page, "Flows");
  await page.getByRole("button", { name: "Show more (54 left)" }).click();
  await page.locator("tbody tr").nth(153).waitFor();
  await submitField(page, "Search", "deepest");
  await waitForView(page, "1 matching", "unusual-search");
  await page.getByLabel("Search", { exact: true }).clear();
  await submitField(page, "Service", markupName);
  await checkMarkupIsText(page, "2 matching", "unusual-flows");
  await page.reload();
  assert.equal(await page.getByLabel("Service").inputValue(), markupName);

  await page.getByRole("row").getByRole("link").first().click();
  await page.locator(".span summary").last().click();
  await page.getByText(`[${markupName}]`).waitFor();
  await checkMarkupIsText(page, "Linked traces", "unusual-flow");
  await openTab(page, "Late spans");
  await checkMarkupIsText(page, "Services that miss", "unusual-late");
  await openTab(page, "Cardinality");
  await checkMarkupIsText(page, "Tag keys", "unusual-cardinality");
  await openTab(page, "Changes");
  await submitField(page, "From (UTC)", "2020-01-01T00:00");
  await checkMarkupIsText(page, "153 new", "unusual-changes");

  await findTrace(page, 1);
  await checkMarkupIsText(page, "Stored spans", "unusual-trace-1");
  await findTrace(page, 3);
  assert.equal(await page.locator(".span").count(), 4);
  await findTrace(page, 4);
  await page.getByRole("button", { name: "Show more (19,500 left)" }).click();
  assert.equal(await page.locator(".span").count(), 1000);
});
