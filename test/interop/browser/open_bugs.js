// Prints the name of each open bug of the page that shows, after "shown: ".
import { setTimeout } from "node:timers/promises";
import { formatTraceID, sendSpans, waitUntilResponse, waitUntilStatus } from "./cluster.js";
import { findTrace, getCard, openRoute, runOnPage, submitField } from "./page.js";

const serverKind = 2;

/** Each check returns true if its bug shows. @type {Record<string, (page: import("playwright-core").Page) => Promise<boolean>>} */
const checks = {
  async "open trace"(page) {
    await sendSpans([{ trace: 1, kind: serverKind, isError: true }, { trace: 4, name: "other" }]);
    await findTrace(page, 1);
    await sendSpans([{ trace: 1, id: 2, parent: 1, events: [{ name: "exception" }], status: { message: "refused" } }]);
    await setTimeout(5000);
    return (await getCard(page, "Spans so far").locator(".span").count()) === 1;
  },
  async "short ID"(page) {
    await submitField(page, "Trace ID", "00f067aa0ba902b7");
    await page.waitForURL(/00f067aa0ba902b7/);
    return page.url().includes("fingerprint=");
  },
  async "status message"(page) {
    await waitUntilStatus(1, "representative");
    await findTrace(page, 1);
    await submitField(page, "Find a span", "refused");
    return (await page.getByText("No match").count()) > 0;
  },
  async "failed pin"(page) {
    await page.route(/\/pin/, (route) => route.abort(), { times: 1 });
    await page.getByRole("button", { name: "Pin" }).click();
    await page.getByText("This node does not answer.").waitFor();
    return (await page.getByRole("button", { name: /Pin|Retry/ }).count()) === 0;
  },
  async "erased trace"(page) {
    const change = { method: "POST", body: JSON.stringify({ trace_ids: [formatTraceID(4)] }) };
    const url = `${process.env.PAGE_URL}api/v1/erasures`;
    for (let response = await fetch(url, change); !response.ok;) {
      response = await fetch(url,
        { ...change, headers: { "Flowdedup-Base-Version": response.headers.get("Flowdedup-Base-Version") } });
    }
    await findTrace(page, 4);
    return !/eras/i.test(await page.locator("main").textContent());
  },
  async "first errors"(page) {
    const traffic = await waitUntilResponse("traffic", ({ services }) => services?.length > 0);
    const [row] = traffic.services;
    const buildRow = (seconds, count) =>
      ({ ...row, count, error_count: 100, counted_to: new Date(Date.parse(row.counted_to) + 1000 * seconds) });
    const responses = [[{ ...row, name: "other" }], [buildRow(5, 100)], [buildRow(10, 105)]];
    await page.route("**/api/v1/traffic**", (route) =>
      route.fulfill({ json: { ...traffic, services: responses.length > 1 ? responses.shift() : responses[0] } }));
    await openRoute(page, "#/traffic", "Service graph");
    await page.getByRole("cell", { name: "105", exact: true }).waitFor();
    return (await page.getByRole("cell", { name: "0%", exact: true }).count()) > 0;
  },
};

await runOnPage(async (page) => {
  for (const [name, check] of Object.entries(checks)) {
    if (await check(page)) console.log(`shown: ${name}`);
  }
}, {}, { allowsFailedRequests: true });
