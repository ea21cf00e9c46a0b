// In the demo, one click leads from the first page to the new failing flow's waterfall and difference.
import assert from "node:assert/strict";
import { openTab, runOnPage, waitForView } from "./page.js";

await runOnPage(async (page) => {
  const failingRow = page.getByRole("row").filter({ hasText: "failing" });
  await failingRow.waitFor();
  await waitForView(page, "New flows", "demo-overview");
  await failingRow.getByRole("link", { name: "POST /checkout" }).click();
  await waitForView(page, "Representative trace", "demo-flow");
  assert.match((await page.locator(".span:has(.badge.bad)").allTextContents()).join(), /INSERT charges/);
  assert.match((await page.locator(".difference.warning").allTextContents()).join(), /otel.status_code=ERROR/);
  assert.match((await page.locator(".difference.bad").allTextContents()).join(), /Email\/SendConfirmation/);

  const waterfall = await page.locator(".span").allTextContents();
  await page.reload();
  await waitForView(page, "Representative trace", "demo-flow");
  assert.deepEqual(await page.locator(".span").allTextContents(), waterfall, "the URL identifies the view");

  await openTab(page, "Flows");
  await waitForView(page, "matching", "demo-flows");
  await openTab(page, "Changes");
  await waitForView(page, "vanished", "demo-changes");
  assert.equal(await failingRow.count(), 1);
});
