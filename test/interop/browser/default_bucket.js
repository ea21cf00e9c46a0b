// What the page states is true during the first 10-minute bucket of a cluster. The tests run in order.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fetchAPI, formatTraceID, listNumbers, sendSpans, waitUntilResponse, waitUntilStatus } from "./cluster.js";
import { findTrace, getCard, openRoute, openTab, runOnPage, waitForView } from "./page.js";

const getTile = (page, label) => page.locator(".tiles .card", { hasText: label }).locator("strong");

// Traces 1 to 100 are one flow. Trace 101 links to the first 20 of them.
await sendSpans([
  ...listNumbers(100, 1).map((trace) => ({ trace, name: "publish", duration: 1100 })),
  { trace: 101, name: "consume", duration: 7, links: listNumbers(20, 1).map((trace) => [trace, 1]) },
]);
await waitUntilResponse("stats", (stats) => stats.traces_decided === 101 && stats.representatives_stored === 2);
for (const trace of listNumbers(20, 1)) await waitUntilStatus(trace, "linked", "representative");

test("a new cluster has no vanished flow and names no future time", () => runOnPage(async (page) => {
  await waitForView(page, "New flows", "default-overview");
  await getCard(page, "New flows").getByText("publish").waitFor();
  await openTab(page, "Changes");
  await waitForView(page, "2 new", "default-changes");
  assert.equal(await getCard(page, "anished").getByRole("row").count(), 0);
  for (const [time] of (await page.locator("main").innerText()).matchAll(/\d{4}-\d\d-\d\d \d\d:\d\d:\d\d/g)) {
    assert.ok(Date.parse(`${time}Z`) <= Date.now(), time);
  }
}));

test("the reduction counts linked traces", () => runOnPage(async (page) => {
  // 21 or 22 of the 101 traces are stored. A representative can be a linked trace too.
  const reduction = Number((await getTile(page, "Reduction").textContent()).match(/[\d.]+/)[0]);
  assert.ok(reduction > 2 && reduction <= 101 / 21, String(reduction));
}));

test("percentiles are close, and marked as estimates", () => runOnPage(async (page) => {
  await openRoute(page, "#/flows?operation=publish", "1 matching");
  const estimates = await page.getByRole("cell", { name: /^≈ / }).allTextContents();
  assert.equal(estimates.length, 2);
  for (const text of estimates) assert.ok(Math.abs(Number(text.match(/^≈ ([\d.]+) s$/)[1]) - 1.1) < 0.06, text);
}));

test("a linked trace has no figures of its representative", () => runOnPage(async (page) => {
  const isFirstLinked = (await fetchAPI(`traces/${formatTraceID(1)}/explanation`)).status === "linked";
  await findTrace(page, isFirstLinked ? 1 : 2, "default-linked");
  assert.equal(await page.getByRole("columnheader", { name: /p50|Traces in bucket|Errors/ }).count(), 0);
  await getCard(page, "Window opened").getByRole("link", { name: formatTraceID(101) }).waitFor();
}));

test("a failing flow is compared with one that succeeds", () => runOnPage(async (page) => {
  const buildPayment = (trace, names, isError) => [{ trace, name: "pay" },
    ...names.map((name, index) => ({ trace, id: 2 + index, parent: 1, name, isError: isError && index === 0 }))];
  await sendSpans([...buildPayment(201, ["Charge", "Ship", "Email"], false),
    ...buildPayment(202, ["Charge"], true), ...buildPayment(203, ["Charge", "Retry"], true)]);
  for (const trace of [201, 202, 203]) await waitUntilStatus(trace, "representative");
  await openRoute(page, "#/flows?operation=Retry", "1 matching");
  await page.getByRole("link", { name: "pay" }).click();
  await waitForView(page, "Difference", "default-flow");
  assert.match((await page.locator(".difference.warning").allTextContents()).join(), /Charge.*status_code=ERROR/);
}));

test("a list of an open bucket skips no row when its order changes", () => runOnPage(async (page) => {
  const buildTraces = (first, numbers) =>
    numbers.map((number, index) => ({ trace: first + index, service: "paged", name: `route ${number}` }));
  await sendSpans(buildTraces(1000, listNumbers(150)));
  await waitUntilResponse("stats", (stats) => stats.representatives_stored === 155);
  await openRoute(page, "#/flows?service=paged", "150 matching");
  const listNames = () => page.locator("tbody .operation bdi:last-child").allTextContents();
  const seen = new Set(await listNames());
  // A second trace moves each flow that has not been shown to the top.
  await sendSpans(buildTraces(2000, listNumbers(150).filter((number) => !seen.has(`route ${number}`))));
  await waitUntilResponse("stats", (stats) => stats.traces_decided === 304);
  await page.getByText(/^(Show more|Next)/).click();
  await page.locator("tbody tr", { hasNotText: [...seen][0] }).nth(120).waitFor();
  assert.equal(new Set(await listNames()).size, 150);
  await page.getByText("This bucket is not sealed").waitFor();
}));

test("searching or applying again reads again", () => runOnPage(async (page) => {
  await findTrace(page, 301, "default-unknown");
  await page.getByRole("heading", { name: "Not found" }).waitFor();
  await sendSpans([{ trace: 301, service: "second", name: "first" }]);
  await page.getByLabel("Trace ID").press("Enter");
  await page.getByRole("heading", { name: "Stored spans" }).waitFor();

  await openRoute(page, "#/flows?service=second", "1 matching");
  await page.getByRole("button", { name: "Apply" }).click();
  await waitForView(page, "1 matching");
  const arrival = await sendSpans([{ trace: 302, service: "second", name: "second" }]);
  await waitUntilStatus(302, "representative");
  const bucketEnd = Date.parse(await page.getByLabel("Bucket").inputValue()) + 600_000;
  assert.ok(arrival < bucketEnd, "the test has outlasted its bucket");
  await page.getByRole("button", { name: "Apply" }).click();
  await waitForView(page, "2 matching");
}));

test("the span rate follows the traffic", () => runOnPage(async (page) => {
  // Sends 500 spans/s, whatever the latency of the requests.
  const start = Date.now();
  let isSending = true;
  const sender = (async () => {
    const requests = [];
    while (isSending) {
      requests.push(sendSpans(listNumbers(50, 10_000 + 50 * requests.length).map((trace) => ({ trace }))));
      await setTimeout(Math.max(start + 100 * requests.length - Date.now(), 1));
    }
    await Promise.all(requests);
  })();
  try {
    await getTile(page, "Spans per second").getByText(/^(4[5-9]|5[0-4])\d$/).waitFor();
  } finally {
    isSending = false;
    await sender;
  }
  await getTile(page, "Spans per second").getByText(/^0$/).waitFor();
}));

test("the health is unknown while the page's node hangs", () => runOnPage(async (page) => {
  const healthy = page.getByText("OK", { exact: true });
  await healthy.waitFor();
  await waitForView(page, "Nodes");
  process.kill(Number(process.env.NODE_PID), "SIGSTOP");
  try {
    await page.getByText("This node has not answered").waitFor();
    assert.equal(await healthy.count(), 0);
    await waitForView(page, "Nodes", "default-hung", { allowsErrors: true });
  } finally {
    process.kill(Number(process.env.NODE_PID), "SIGCONT");
  }
  await healthy.waitFor();
}, {}, { allowsFailedRequests: true }));
