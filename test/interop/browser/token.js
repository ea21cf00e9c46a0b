// On a cluster with credentials, the page works once the browser's prompt has been answered with a token.
import { openTab, runOnPage, waitForView } from "./page.js";

await runOnPage(async (page) => {
  await openTab(page, "Flows");
  await waitForView(page, "matching", "token-flows");
  await page.getByRole("link", { name: "protected" }).first().click();
  await waitForView(page, "Representative trace", "token-flow");
}, { httpCredentials: { username: "", password: process.env.TOKEN }, ignoreHTTPSErrors: true });
