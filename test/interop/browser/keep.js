// A rule is added and removed on the page, which lists its traces, and a repeat is pinned with its linked trace.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { fetchAPI, formatTraceID, sendSpans, waitUntilStatus } from "./cluster.js";
import { findTrace, getCard, openTab, runOnPage, submitField, waitForView } from "./page.js";

await runOnPage(async (page) => {
  await sendSpans([{ trace: 1 }]);
  await openTab(page, "Kept traces");
  await page.getByLabel("Name", { exact: true }).fill("m7");
  await submitField(page, "Filter", "{} >> {}");
  assert.match(await page.getByRole("alert").textContent(), /the structural operator ">>" is not supported/);
  const filter = `{ span.merchant = "m_7" || name = ${JSON.stringify(process.env.MARKUP_NAME)} }`;
  await submitField(page, "Filter", filter);
  assert.equal(await getCard(page, "Rules").locator("code").textContent(), filter);

  await setTimeout(Date.parse((await fetchAPI("keep/rules")).rules[0].effective_at) - Date.now() + 200);
  await sendSpans([{ trace: 2, attributes: { merchant: "m_7" } }, { trace: 3 }, { trace: 4, links: [[3, 1]] }]);
  await waitUntilStatus(2, "kept");
  await page.getByRole("link", { name: "m7" }).click();
  await waitForView(page, "Traces of the rule m7", "keep");
  await page.getByRole("link", { name: formatTraceID(2) }).click();
  await waitForView(page, "Stored spans");

  await findTrace(page, 4);
  await page.getByRole("button", { name: "Pin" }).click();
  await page.getByRole("link", { name: "See the pinned traces" }).click();
  await waitUntilStatus(3, "linked");
  await page.getByRole("link", { name: formatTraceID(4) }).click();
  await waitForView(page, "Linked traces", "trace-kept");
  await getCard(page, "Linked traces").getByRole("link", { name: formatTraceID(3) }).click();
  await page.getByText(`linked trace of the kept trace ${formatTraceID(4)}`).waitFor();

  await openTab(page, "Kept traces");
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Remove" }).click();
  await getCard(page, "Rules").getByText("None.").waitFor();

  await openTab(page, "Search");
  await submitField(page, /^Filter/, filter);
  await waitForView(page, "Newest matches", "search");
  const matches = getCard(page, "Newest matches").locator("tbody tr");
  assert.match((await matches.allTextContents()).join("|"), new RegExp(`^[^|]*${formatTraceID(2)}kept[^|]*$`));
}, {}, { allowsFailedRequests: true });
