// The page shows no value that is outdated or belongs to something else. The tests run in order.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { listNumbers, sendChange, sendSpans, waitUntilSealed, waitUntilStatus } from "./cluster.js";
import { findTrace, getCard, openRoute, runOnPage } from "./page.js";

const bucketMilliseconds = Number(process.env.BUCKET_MILLISECONDS);
const waitForNextBucket = () => setTimeout(bucketMilliseconds - (Date.now() % bucketMilliseconds) + 200);
const sendExternalTrace = (trace, name) => sendSpans([{ trace, name, parent: 99, kind: 2 }]);

test("the overview lists a new flow with an external parent", async () => {
  await sendExternalTrace(1, "first");
  await waitForNextBucket();
  await waitUntilSealed(await sendExternalTrace(2, "second"));
  await runOnPage((page) => getCard(page, "New flows").getByText("second").waitFor());
});

test("a time with an offset is shown in UTC", () => runOnPage(async (page) => {
  await openRoute(page, "#/changes?from=2020-01-01T14:30:15%2B02:00", "Changes");
  assert.equal(await page.getByLabel("From (UTC)").inputValue(), "2020-01-01T12:30:15");
}));

test("a link to a span that is not stored does not describe another span", () => runOnPage(async (page) => {
  await sendSpans([{ trace: 3, name: "target", isError: true }, { trace: 4, name: "source", links: [[3, 7]] }]);
  for (const trace of [3, 4]) await waitUntilStatus(trace, "representative");
  await findTrace(page, 4);
  await page.locator(".span summary").click();
  assert.match(await page.locator(".span .description").textContent(), /^The linked span is not in/);
}));

test("an open list of services shows a new limit", () => runOnPage(async (page) => {
  await openRoute(page, "#/services", "Services");
  await sendChange("POST", "services/limit", { service: "batch", mode: "fixed", spans_per_second: 123 });
  await page.getByRole("cell", { name: "123 spans/s" }).waitFor();
}));

test("the figures of a repeat's flow follow its bucket", () => runOnPage(async (page) => {
  await waitForNextBucket();
  await sendSpans([{ trace: 10, name: "poll" }]);
  await waitUntilStatus(10, "representative");
  await findTrace(page, 10);
  await sendSpans(listNumbers(50, 11).map((trace) => ({ trace, name: "poll" })));
  await page.getByRole("cell", { name: "51", exact: true }).waitFor();
}));
