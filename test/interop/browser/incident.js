// The steps of an engineer in an incident: find a service, a change, a span and a linked trace, and go back.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  formatSpanID, formatTraceID, listNumbers, sendChange, sendSpans, waitUntilResponse, waitUntilSealed,
} from "./cluster.js";
import { findTrace, getCard, openRoute, runOnPage, submitField, waitForView } from "./page.js";

const longErrorType = `com.example.${"payments.".repeat(12)}DeclinedException`;
const [server, client] = [2, 3];

/** Returns 5,000 spans. With isError, span 4,000 and the root fail. Span 2,500 is the slowest. */
const buildBatch = (trace, isError) => [
  { trace, service: "batch", name: "run", duration: 5050, isError },
  ...listNumbers(4999, 2).map((id) => ({
    trace, id, parent: 1, service: "batch", name: id === 4000 ? "commit" : "step", start: id,
    duration: id === 2500 ? 900 : 1, isError: isError && id === 4000,
    attributes: isError && id === 4000 ? { "error.type": longErrorType } : { index: `#${id}` },
  })),
];
const buildCheckout = (trace, names, isError) => [{ trace, service: "checkout", name: "order" },
  ...names.map((name, index) => ({ trace, id: 2 + index, parent: 1, service: "checkout", name, isError }))];

const buildSearches = (first, duration) =>
  listNumbers(200, first).map((trace) => ({ trace, service: "search", name: "find", duration }));

const before = await waitUntilSealed(await sendSpans(
  [...buildBatch(1, false), ...buildCheckout(2, ["Charge"], false), ...buildSearches(1000, 100)]));
const after = await waitUntilSealed(await sendSpans([
  ...buildBatch(11, true), ...buildCheckout(12, ["Charge"], true), ...buildSearches(2000, 300),
  ...listNumbers(40, 2).flatMap((count) => buildCheckout(300 + count, Array(count).fill("Charge"), true)),
  ...listNumbers(130, 100).map((trace) => ({ trace, service: "payment", name: `route ${trace}` })),
  { trace: 13, service: "payout", name: "publish" }, { trace: 13, id: 2, parent: 1, service: "payout", name: "send" },
  { trace: 14, service: "ledger", name: "consume", links: [[13, 2]] },
  { trace: 15, name: "hour", duration: 3_730_000, events: [{ name: "undated" }] },
  { trace: 15, id: 2, parent: 1, name: "second", duration: 999.9 },
  { trace: 15, id: 3, parent: 1, name: "unset", startTimeUnixNano: "0" },
  { trace: 16, service: "edge", name: "root" },
  { trace: 16, id: 2, parent: 1, service: "backend", name: "server half", kind: server, start: 0.1 },
  { trace: 16, id: 2, parent: 1, service: "edge", name: "client half", kind: client, start: 0.2 },
  { trace: 16, id: 3, parent: 2, service: "backend", name: "query", start: 0.3 },
  { trace: 17, id: 1, parent: 9, service: "partner", name: "webhook", kind: server },
  { trace: 17, id: 2, parent: 1, service: "partner", name: "tcp.connect" },
  { trace: 18, parent: 9, service: "torn", name: "orphan" }, { trace: 18, id: 2, parent: 8, service: "torn" },
]));
await waitUntilSealed(await sendSpans([{ trace: 12, id: 9, service: "checkout", isError: true }]));
const flowsRoute = `#/flows?bucket=${after.start}`;
const changesRoute = `#/changes?from=${before.end}&to=${after.end}`;

const isInViewport = (locator) => locator.evaluate((element) => {
  const { top, bottom } = element.getBoundingClientRect();
  return top >= 0 && bottom <= innerHeight;
});

test("the waterfall finds the error, the slow span and a text", () => runOnPage(async (page) => {
  await findTrace(page, 11);
  const selected = page.locator(".span.selected");
  await page.getByRole("button", { name: "Next error (2)" }).click();
  await selected.getByText(longErrorType).waitFor();
  assert.ok(await isInViewport(selected.locator("summary")));
  assert.ok(await isInViewport(page.getByRole("button", { name: "Next slowest span" })));
  await page.getByRole("button", { name: "Next slowest span" }).click();
  await selected.getByText("#2500").waitFor();
  await submitField(page, "Find a span", "INDEX=#4321");
  await selected.getByText("#4321").waitFor();
  assert.ok(await page.locator(".span").count() <= 1000);
}));

test("the difference shows only its changes, with whole tags", () => runOnPage(async (page) => {
  await openRoute(page, `${flowsRoute}&service=batch`, "1 matching");
  await page.getByRole("link", { name: "run" }).click();
  await waitForView(page, "Duration per bucket", "incident-flow");
  assert.deepEqual(await page.locator(".difference .operation bdi:last-child").allTextContents(), ["run", "commit"]);
  const tag = page.locator(".difference .badge", { hasText: longErrorType });
  assert.ok(await tag.evaluate((element) =>
    element.scrollWidth <= element.clientWidth && element.getBoundingClientRect().right < innerWidth));
  assert.deepEqual(await page.locator(".difference .number").allTextContents(), ["5.05 s", "5.05 s", "1 ms", "1 ms"]);
  await page.getByLabel("Changes only").uncheck();
  assert.ok(await page.locator(".difference").count() > 100);
  assert.match(await getCard(page, "Duration per bucket").getByRole("link").getAttribute("title"), /p50 ≈ 5\S* s/);
}));

test("a link names its target, which leads back", () => runOnPage(async (page) => {
  await findTrace(page, 14);
  await page.locator(".span summary").click();
  const details = page.locator(".span-details");
  await details.getByText("send", { exact: true }).waitFor();
  await details.getByRole("link", { name: formatTraceID(13) }).click();
  await waitForView(page, `Trace ${formatTraceID(13)}`);
  assert.match(await page.locator(".span.selected summary").textContent(), /send/);
  await page.locator(".member", { hasText: "consume" }).getByText("links to this trace").waitFor();
  await waitForView(page, "Linked traces", "incident-link");
  await page.getByRole("link", { name: "The span that links here" }).click();
  await page.locator(".span.selected summary", { hasText: "consume" }).waitFor();
}));

test("Back restores the rows and the position", () => runOnPage(async (page) => {
  await openRoute(page, flowsRoute, "matching");
  await page.getByRole("button", { name: "Show more" }).click();
  const link = page.locator("tbody tr").nth(120).getByRole("link");
  await link.scrollIntoViewIfNeeded();
  const position = await page.evaluate(() => scrollY);
  await link.click();
  await waitForView(page, "Representative trace");
  await page.goBack();
  await page.waitForFunction((expected) => scrollY === expected, position);
  assert.ok(await isInViewport(link));
}));

test("a service filter offers names and completes a part of one", () => runOnPage(async (page) => {
  await openRoute(page, flowsRoute, "matching");
  await page.getByLabel("Service").focus();
  await page.locator("datalist option[value=payout]").waitFor({ state: "attached" });
  await submitField(page, "Service", "LEDG");
  await waitForView(page, /^1 matching/);
  assert.equal(await page.getByLabel("Service").inputValue(), "ledger");
  await submitField(page, "Service", "pay");
  await page.getByRole("link", { name: "payment" }).click();
  await waitForView(page, "130 matching");
}));

test("an error leaves the form, and can be retried", () => runOnPage(async (page) => {
  await openRoute(page, flowsRoute, "matching");
  await page.route("**/api/v1/buckets**", (route) => route.fulfill({ status: 503, json: { error: "unavailable" } }));
  await submitField(page, "Search", "webhook");
  await page.getByRole("alert").getByText("unavailable").waitFor();
  assert.equal(await page.getByLabel("Search", { exact: true }).inputValue(), "webhook");
  await page.unrouteAll();
  await page.getByRole("button", { name: "Retry" }).click();
  await waitForView(page, /^1 matching/);
}, {}, { allowsFailedRequests: true }));

test("Changes lists every flow", () => runOnPage(async (page) => {
  await openRoute(page, changesRoute, "137 new");
  const card = getCard(page, "137 new");
  for (const count of [87, 37]) await card.getByRole("button", { name: `Show more (${count} left)` }).click();
  await card.locator("tbody tr").nth(136).waitFor();
  // Each shorter loop of failing charges is a subset of the next longer one.
  assert.equal(await getCard(page, "40 subsets").locator("tbody tr").count(), 40);
}));

test("Changes shows shifts and causes, and filters by service", () => runOnPage(async (page) => {
  await openRoute(page, changesRoute, "1 slower or faster");
  assert.match(await getCard(page, "slower or faster").locator("tbody").textContent(), /find.*p50 ≈ (2\.9|3)× slower/);
  assert.match(await getCard(page, "Causes").locator("tbody").textContent(), /"Charge" in checkout.* fails41/);
  const firstCauses = (await getCard(page, "137 new").locator("td .small").allTextContents()).slice(0, 5);
  assert.equal(new Set(firstCauses).size, 5);
  await page.getByRole("button", { name: "Difference" }).first().click();
  await page.locator("tr.details .difference").first().waitFor();
  await waitForView(page, "137 new", "incident-changes");
  await submitField(page, "Service", "BATCH");
  await waitForView(page, /^1 new/);
  await getCard(page, "1 new").getByText(/"commit" in batch.* fails/).waitFor();
}));

test("Cardinality gives the commands for loops and for connection setup", () => runOnPage(async (page) => {
  await openRoute(page, `#/cardinality?bucket=${after.start}`, "Loops", "incident-cardinality");
  const command = await getCard(page, "Loops").locator("code").textContent();
  assert.ok(command.startsWith(`flowdedup config set --api='${process.env.PAGE_URL}' --max-sibling-count=`), command);
  assert.match(await getCard(page, "Connection setup").locator("code").textContent(), /tcp\\\.connect.* --ignore='true'$/);
}));

test("durations have ordinary units, or a dash", () => runOnPage(async (page) => {
  await submitField(page, "Trace ID", `00-${formatTraceID(15)}-${formatSpanID(1)}-01`);
  await waitForView(page, `Trace ${formatTraceID(15)}`);
  assert.deepEqual(await page.locator(".span .number").allTextContents(), ["1 h 2 min", "–", "1 s"]);
  await page.locator(".span summary").first().click();
  assert.match(await page.locator(".span-details").textContent(), /undatedtimenot set/);
  await openRoute(page, `${flowsRoute}&service=torn`, "1 matching");
  assert.equal(await page.getByRole("cell", { name: "–" }).count(), 2);
  await openRoute(page, `${flowsRoute}&service=partner`, "1 matching");
  await page.getByText("external parent").waitFor();
}));

test("the server half of a shared span ID is under the client half", () => runOnPage(async (page) => {
  await findTrace(page, 16);
  const rows = await page.locator(".span .operation").evaluateAll((elements) =>
    elements.map((element) => [element.lastChild.textContent, parseInt(element.style.marginLeft) / 12]));
  assert.deepEqual(rows, [["root", 0], ["client half", 1], ["server half", 2], ["query", 3]]);
}));

test("late errors are shown on the overview, the trace and its flow", () => runOnPage(async (page) => {
  await page.getByRole("link", { name: "1 with errors" }).click();
  await page.locator("tbody tr", { hasText: "checkout" }).locator(".bad").getByText("1").waitFor();
  await findTrace(page, 12, "incident-late-trace");
  await page.getByText("Spans of this trace arrived after its window").waitFor();
  await page.getByRole("link", { name: "order" }).click();
  await page.getByText("Spans of the representative arrived after its window").waitFor();
}));

test("a duration band has a badge", () => runOnPage(async (page) => {
  await sendChange("PATCH", "config", { duration_thresholds: ["1s"] });
  await waitUntilResponse("config", (config) => config.scheduled.length === 0);
  const bucket = await waitUntilSealed(await sendSpans([{ trace: 21, name: "banded", duration: 2000 }]));
  await openRoute(page, `#/flows?bucket=${bucket.start}&operation=banded`, "1 matching");
  await page.locator(".badge").getByText("≥ 1 s").waitFor();
}));

test("a limited service is announced, and a flow that it cuts is marked", () => runOnPage(async (page) => {
  await sendChange("POST", "services/limit", { service: "payout", mode: "fixed", spans_per_second: 0 });
  const badge = page.getByRole("link", { name: "1 service limited" });
  await openRoute(page, flowsRoute, "matching");
  await badge.click();
  await waitForView(page, "Services", "incident-services");
  assert.match(await page.locator("tbody tr").first().textContent(), /^payoutlimited0 spans\/s/);

  const bucket = await waitUntilSealed(
    await sendSpans([{ trace: 22, name: "cut" }, { trace: 22, id: 2, parent: 1, service: "payout" }]));
  await openRoute(page, `#/changes?from=${bucket.start}&service=service`, /^1 new/, "incident-partial");
  await getCard(page, /^1 new/).getByText("may be partial").waitFor();
}));
