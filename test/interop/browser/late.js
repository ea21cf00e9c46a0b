// The view of late spans opens on the range of `flowdedup late`, says so, and lists every service.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { fetchAPI, listNumbers, sendSpans, waitUntilSealed } from "./cluster.js";
import { openRoute, openTab, runOnPage, submitField, waitForView } from "./page.js";

await waitUntilSealed(await sendSpans([{ trace: 1 }]));
let arrival = await sendSpans([
  ...listNumbers(20, 100).map((id) => ({ trace: 1, id, service: "earliest" })),
  ...listNumbers(70, 200).map((id) => ({ trace: 1, id, service: `worker-${id}` })),
]);
for (const id of listNumbers(7, 2)) {
  await setTimeout(Number(process.env.BUCKET_MILLISECONDS));
  arrival = await sendSpans([{ trace: 1, id, service: "recent" }]);
}
await waitUntilSealed(arrival);

await runOnPage(async (page) => {
  await openTab(page, "Late spans");
  await waitForView(page, "Services that miss", "late");
  const [expected] = (await fetchAPI("late")).services;
  const rows = page.locator("tbody tr");
  assert.equal(expected.service, "earliest");
  assert.match(await rows.first().textContent(), new RegExp(`^earliest.*${expected.window_for_all}$`));
  assert.equal(await rows.first().getByRole("link").count(), 1);
  await page.getByText("In all retained buckets.").waitFor();

  await page.getByRole("button", { name: "Show more (22 left)" }).click();
  await rows.nth(71).waitFor();
  await submitField(page, "Service", "WORKER-21");
  await waitForView(page, "window: 10");
});

await runOnPage(async (page) => {
  const report = await fetchAPI("late");
  report.from = "2020-01-01T10:00:00Z";
  report.services = [{ ...report.services[0], beyond_lookback: true, window_for_p99: "3s", window_for_all: "13s" }];
  await page.route("**/api/v1/late**", (route) => route.fulfill({ json: report }));
  await openRoute(page, "#/late?from=2020-01-01T12:00:00%2B02:00", "Services that miss");
  assert.deepEqual((await page.locator("tbody td").allTextContents()).slice(-2), ["3s", "≥ 13s"]);
  await page.getByText("from 2020-01-01 10:00:00 UTC to now. Late spans").waitFor();

  report.services = [{ ...report.services[0], window_for_all: "4m48s", stored_trace_ids: undefined }];
  await openRoute(page, "#/late", "Services that miss", "late-none");
  assert.deepEqual((await page.locator("tbody td").allTextContents()).slice(-2), ["3s", "none"]);
  assert.equal(await page.locator("tbody a").count(), 0);

  // The response starts after the requested range.
  await openRoute(page, "#/late?from=2019-01-01T00:00:00Z", "Services that miss");
  await page.getByText("from 2020-01-01 10:00:00 UTC to now. Earlier buckets are not retained.").waitFor();
});
