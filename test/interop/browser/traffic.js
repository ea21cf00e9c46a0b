// The service graph leads to a service, whose operations have rates, errors and latencies.
import assert from "node:assert/strict";
import { listNumbers, sendSpans } from "./cluster.js";
import { getCard, openTab, runOnPage, waitForView } from "./page.js";

const [serverKind, clientKind] = [2, 3];

/** Sends four calls from web to a service with a name like markup. One of them fails. */
const sendCalls = (firstTrace) => sendSpans(listNumbers(4, firstTrace).flatMap((trace) => [
  { trace, service: "web", name: "GET /pay", kind: serverKind, duration: 120 },
  { trace, id: 2, parent: 1, service: "web", name: "call", kind: clientKind, duration: 110 },
  {
    trace, id: 3, parent: 2, service: process.env.MARKUP_NAME, name: "charge", kind: serverKind, duration: 100,
    isError: trace === firstTrace,
  },
]));

await runOnPage(async (page) => {
  await sendCalls(1);
  await openTab(page, "Traffic");
  await waitForView(page, "Service graph", "traffic");
  assert.match(await page.locator(".arrow.bad").textContent(), /^web → <img.*25% errors · 100 ms$/);
  await page.locator(".graph a").filter({ hasText: "<img" }).click();
  await waitForView(page, "Operations", "traffic-service");
  const cells = getCard(page, "Operations").locator("td");
  assert.deepEqual(await cells.allTextContents(),
    ["charge", "server", "4", "–", "25%", "100 ms", "≤ 128 ms", "≤ 128 ms"]);

  await sendCalls(5);
  await cells.getByText("8", { exact: true }).waitFor();
  assert.match((await cells.allTextContents()).join(), /^charge,server,8,0\.\d+\/s,25%,100 ms/);
});
