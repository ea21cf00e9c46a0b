// The view of a repeat shows its own spans while it is open and after it has closed, and its late spans apart.
import assert from "node:assert/strict";
import { sendSpans, waitUntilStatus } from "./cluster.js";
import { findTrace, getCard, runOnPage, waitForView } from "./page.js";

/** @param {number} trace */
const listSpans = (trace) => [
  { trace, service: "billing", name: "settle" }, { trace, id: 2, parent: 1, service: "ledger", name: "read" },
];

await runOnPage(async (page) => {
  await sendSpans(listSpans(1));
  await waitUntilStatus(1, "representative");
  await sendSpans(listSpans(2));
  await findTrace(page, 2, "trace-open");
  assert.equal(await getCard(page, "Spans so far").locator(".span").count(), 2);
  const recovered = getCard(page, "Recovered spans");
  await recovered.locator(".span").nth(1).waitFor();

  await waitUntilStatus(2, "repeat");
  // The first is a copy of a span in the window.
  await sendSpans([listSpans(2)[1], { trace: 2, id: 3, parent: 1, service: "bank", name: "pay out", isError: true }]);
  await page.reload();
  await waitForView(page, "Recovered spans", "trace-recovered");
  assert.equal(await recovered.locator(".span").count(), 3);
  assert.match(await recovered.locator(".first-late").textContent(), /^bankpay outlateerror/);
  assert.equal(await getCard(page, "The flow's representative").locator(".span").count(), 2);
});
