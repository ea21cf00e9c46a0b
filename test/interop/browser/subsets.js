// Subsets and incomplete shapes with new spans are as visible as new flows.
import assert from "node:assert/strict";
import { test } from "node:test";
import { listNumbers, sendSpans, waitUntilSealed } from "./cluster.js";
import { getCard, openRoute, openTab, runOnPage, waitForView } from "./page.js";

const buildCheckout = (trace, hasFraudCheck) => [
  { trace, service: "shop", name: "checkout", duration: 40 },
  { trace, id: 2, parent: 1, service: "bank", name: "charge" },
  ...(hasFraudCheck ? [{ trace, id: 3, parent: 1, service: "risk", name: "fraud check" }] : []),
];
/** A proxy between the two spans exports none. */
const buildRefund = (trace, isError) =>
  [{ trace, service: "shop", name: "refund" }, { trace, id: 3, parent: 2, service: "bank", name: "reverse", isError }];

await waitUntilSealed(await sendSpans([...buildCheckout(1, true), ...buildRefund(2, false)]));
const first = await waitUntilSealed(await sendSpans([
  ...listNumbers(12, 10).flatMap((trace) => buildCheckout(trace, trace >= 15)),
  ...buildRefund(3, false), ...buildRefund(4, true),
]));
await waitUntilSealed(await sendSpans(buildCheckout(5, false)));

const subsetRow = /checkoutsubsetlacks "fraud check" in risk[0-9a-f]{8}6[0-9a-f]{8}7/;
const incompleteRow = /refundfailingincompletefirst has "reverse" in bank \(otel.status_code=ERROR\)/;

test("the overview and Changes list both, and count the shapes that they leave out", () => runOnPage(async (page) => {
  await waitForView(page, "New flows", "subsets-overview");
  const overview = await getCard(page, "New flows").textContent();
  for (const expected of [subsetRow, incompleteRow, /Left out: 1 incomplete shape /]) assert.match(overview, expected);

  await openTab(page, "Changes");
  await waitForView(page, "0 new");
  assert.match(await getCard(page, "1 subset").textContent(), subsetRow);
  const incomplete = await getCard(page, "1 incomplete with new spans").textContent();
  for (const expected of [incompleteRow, /Left out: 1 incomplete shape /]) assert.match(incomplete, expected);
  await getCard(page, "1 subset").getByRole("button", { name: "Difference" }).click();
  await page.locator(".difference.bad", { hasText: "fraud check" }).waitFor();
  await waitForView(page, "0 new", "subsets-changes");
}));

test("the flow list filters subsets, and each bucket's page shows the missing spans", () => runOnPage(async (page) => {
  await openRoute(page, `#/flows?bucket=${first.start}`, "4 matching");
  await page.getByLabel("Subset").selectOption("Only");
  await waitForView(page, "1 matching", "subsets-flows");
  await page.locator("tbody .badge").getByText("subset").waitFor();
  await page.getByRole("link", { name: "checkout" }).click();
  await waitForView(page, "Spans that it lacks", "subsets-flow");
  await getCard(page, "Traces per bucket").getByRole("link").last().click();
  await page.getByText("traces: 1 ·").waitFor();
  await getCard(page, "Spans that it lacks").locator(".difference.bad", { hasText: "fraud check" }).waitFor();
}));
