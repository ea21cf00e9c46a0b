// Two windows of one trace ID in one group are shown as separate traces.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { formatTraceID, sendSpans, waitUntilSealed } from "./cluster.js";
import { findTrace, getCard, runOnPage, waitForView } from "./page.js";

const arrival = await sendSpans([{ trace: 1, name: "first" }, { trace: 2, name: "consumer", links: [[1, 1]] }]);
await waitUntilSealed(arrival);
await setTimeout(arrival + Number(process.env.RECOGNITION_MILLISECONDS) + 1000 - Date.now());
await waitUntilSealed(await sendSpans([{ trace: 1, id: 2, parent: 1, name: "second", links: [[2, 1]] }]));

await runOnPage(async (page) => {
  await findTrace(page, 2);
  const members = getCard(page, "Linked traces").locator(".member");
  await members.filter({ hasText: "second" }).getByText("further window").waitFor();
  assert.match(await members.first().textContent(), /first1 span$/);
  await members.getByRole("link", { name: "second" }).click();
  await waitForView(page, `Trace ${formatTraceID(1)}`, "windows");
  assert.equal(await getCard(page, "Stored spans").count(), 2);
  assert.match(await page.locator(".span.selected summary").textContent(), /second/);
});
