// Retry and Back show what the view showed, and the figures of a flow say what they cover.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fetchAPI, formatTraceID, listNumbers, sendSpans, waitUntilSealed } from "./cluster.js";
import { findTrace, getCard, openRoute, openTab, runOnPage, submitField, waitForView } from "./page.js";

const bucketMilliseconds = Number(process.env.BUCKET_MILLISECONDS);
const formatArrival = (arrival) => new Date(arrival).toISOString().slice(0, 19).replace("T", " ");

/** With isError, the root and its grandchild fail, and the span between them does not. */
const buildPayment = (trace, duration, isError) => [
  { trace, service: "payment", name: "POST /v1/payment_intents/{id}/confirm", duration, isError },
  { trace, id: 2, parent: 1, service: "payment", name: "authorize" },
  { trace, id: 3, parent: 2, service: "acquirer-gateway", name: "charge", isError, droppedLinksCount: 372 },
];

await sendSpans(buildPayment(1, 517, false));
await waitUntilSealed(await sendSpans(listNumbers(20, 100).flatMap((trace) => buildPayment(trace, 62, false))));
await setTimeout(bucketMilliseconds * 1.4 - (Date.now() % bucketMilliseconds));
const failureArrival = await sendSpans(buildPayment(2, 900, true));
await waitUntilSealed(failureArrival);
await waitUntilSealed(await sendSpans(buildPayment(3, 900, true)));
const { fingerprint } = (await fetchAPI(`traces/${formatTraceID(2)}/explanation`)).windows[0];
await waitUntilSealed(await sendSpans([{ trace: 4, service: "payment", name: "refund" }]));

test("Retry in Changes reads the original range", () => runOnPage(async (page) => {
  await waitForView(page, "New flows");
  await page.route("**/api/v1/{buckets,changes}*",
    (route) => route.fulfill({ status: 503, json: { error: "see `flowdedup status`" } }));
  await openTab(page, "Changes");
  await page.getByRole("alert").waitFor();
  await page.unrouteAll();
  await page.getByRole("button", { name: "Retry" }).click();
  await waitForView(page, /^\d+ new/, "navigation-changes");
  assert.equal(await getCard(page, /^\d+ new$/).getByRole("link", { name: "confirm" }).count(), 1);
  assert.notEqual(await page.getByLabel("From (UTC)").inputValue(), "");
}, {}, { allowsFailedRequests: true }));

test("a notice has neither backticks nor brackets", () => runOnPage(async (page) => {
  const status = await fetchAPI("status");
  status.problems = [{ description: 'Nodes ["a" "b"] are down.', remedy: "Run `flowdedup status` again." }];
  await page.route("**/api/v1/status", (route) => route.fulfill({ json: status }));
  const notice = page.locator("aside .notice");
  assert.equal(await notice.textContent(), "Nodes a, b are down. Run flowdedup status again.");
  assert.equal(await notice.locator("code").textContent(), "flowdedup status");
}));

test("a flow was first seen at the arrival of its first representative", () => runOnPage(async (page) => {
  await openRoute(page, "#/changes", /^\d+ new/);
  const row = await getCard(page, /^\d+ new$/).getByRole("row", { name: "confirm" }).textContent();
  assert.ok(row.includes(formatArrival(failureArrival)), row);
  await openRoute(page, `#/flow?fingerprint=${fingerprint}`, "Representative trace");
  assert.equal(await page.getByText(`first seen ${formatArrival(failureArrival)}`).count(), 1);
}));

test("Next error starts at the origin below a span without an error", () => runOnPage(async (page) => {
  await findTrace(page, 2);
  await page.getByRole("button", { name: "Next error (2)" }).click();
  assert.match(await page.locator(".span.selected summary").textContent(), /charge/);
}));

test("a span shows what the SDK has dropped", () => runOnPage(async (page) => {
  await findTrace(page, 2);
  await page.locator(".span summary", { hasText: "charge" }).click();
  assert.match(await page.locator(".span-details").textContent(), /Dropped by the SDKlinks372/);
}));

test("a difference has the p50 of both flows", () => runOnPage(async (page) => {
  await openRoute(page, `#/flow?fingerprint=${fingerprint}`, "Representative trace", "navigation-flow");
  assert.match(await getCard(page, "Difference").textContent(), /p50[^≈]*≈ 6\d\S* ms≈ [89]\d\d ms/);
}));

test("the short fingerprint of a table works in both search fields", () => runOnPage(async (page) => {
  await submitField(page, "Trace ID", fingerprint.slice(0, 8));
  await waitForView(page, "confirm");
  const bucket = new Date(failureArrival - (failureArrival % bucketMilliseconds)).toISOString();
  await openRoute(page, `#/flows?bucket=${bucket}&search=${fingerprint.slice(0, 8)}`, /^1 matching/);
}));

test("a flow's page fits 390 px", () => runOnPage(async (page) => {
  await openRoute(page, `#/flow?fingerprint=${fingerprint}`, "Representative trace", "navigation-narrow");
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  const names = page.locator(":is(.difference, .span) .operation bdi", { hasText: /^(acquirer-gateway|charge)$/ });
  assert.deepEqual(await names.evaluateAll((elements) => elements.map((element) =>
    element.scrollWidth <= element.clientWidth && element.clientHeight < 25)), [true, true, true, true]);
}, { viewport: { width: 390, height: 800 } }));

test("Back shows the same bucket's flows after another has been sealed", () => runOnPage(async (page) => {
  await openRoute(page, "#/flows?service=payment", "matching");
  const bucket = await page.getByLabel("Bucket").inputValue();
  await page.getByRole("link", { name: "refund" }).click();
  await waitForView(page, "Representative trace");
  await waitUntilSealed(await sendSpans([{ trace: 5, service: "payment", name: "capture" }]));
  await page.goBack();
  await waitForView(page, "matching");
  assert.equal(await page.getByLabel("Bucket").inputValue(), bucket);
}));

test("the health is not unknown while a node looks for its leader", () => runOnPage(async (page) => {
  await page.route("**/api/v1/status", (route) => setTimeout(9000).then(() => route.continue()).catch(() => {}));
  await page.reload();
  assert.equal(await page.locator("aside .badge").first().textContent(), "OK");
}, {}, { allowsFailedRequests: true }));

test("the overview says UNAVAILABLE when the other nodes are dead", () => runOnPage(async (page) => {
  await waitForView(page, "Nodes");
  for (const id of process.env.OTHER_NODE_PIDS.split(" ")) process.kill(Number(id), "SIGKILL");
  // The first answers after the failure are the slowest.
  await Promise.race([page.locator("aside .badge", { hasText: "UNAVAILABLE" }).waitFor(),
    page.locator(".unknown-health").waitFor()]);
  assert.equal(await page.locator(".unknown-health").count(), 0);
  // Both the health line and the table of nodes poll the status. This covers three rounds of each.
  const badges = new Set();
  for (let responseCount = 0; responseCount < 6; responseCount++) {
    await Promise.race([page.waitForResponse("**/api/v1/status"), page.locator(".unknown-health").waitFor()]);
    badges.add(await page.locator("aside .badge").first().textContent());
  }
  await waitForView(page, "Nodes", "navigation-unavailable", { allowsErrors: true });
  assert.ok(badges.has("UNAVAILABLE") && !badges.has("UNKNOWN"), [...badges].join());
  assert.equal(await getCard(page, "Nodes").getByRole("alert").count(), 0);
}, {}, { allowsFailedRequests: true }));
