// A benchmark: prints the time from navigation until each view has loaded and is laid out, on the store that
// bench/reads has filled. Usage: CHROMIUM=$(which chromium) PAGE_URL=http://127.0.0.1:4380/ node timing.js
import assert from "node:assert/strict";
import { runOnPage } from "./page.js";

const repeatCount = 9;

async function timeView(page, route) {
  await page.goto("about:blank");
  await page.goto(process.env.PAGE_URL + route);
  const milliseconds = await page.waitForFunction(() =>
    document.querySelector("main:has(.stack):not(:has(.loading))")?.offsetHeight && performance.now());
  assert.deepEqual(await page.getByRole("alert").allTextContents(), []);
  return milliseconds.jsonValue();
}

await runOnPage(async (page) => {
  const printTimes = async (route) => {
    const times = [];
    while (times.length < repeatCount) times.push(Math.round(await timeView(page, route)));
    times.sort((left, right) => left - right);
    console.log(`${route.slice(0, 32).padEnd(32)} median ${times[repeatCount >> 1]} ms, max ${times.at(-1)} ms`);
  };
  const routes = ["#/", "#/changes", "#/late", "#/cardinality", "#/flows", "#/flows?new=true&search=/v1/"];
  for (const route of routes) await printTimes(route);
  for (const prefix of ["#/flow?", "#/trace?"]) {
    await printTimes(await page.locator(`a[href^="${prefix}"]`).first().getAttribute("href"));
  }
});
