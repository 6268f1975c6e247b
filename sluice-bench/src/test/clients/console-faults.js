// Checks that the console reports paused and killed nodes of the test's cluster.
// Arguments: Chromium's path, the first coordinator's URL, and the process ids of two coordinators and two workers.
import assert from "node:assert/strict";
import { openConsole, waitForTenant } from "./browser.js";

const [executablePath, url, ...processIds] = process.argv.slice(2);
const [ownCoordinator, otherCoordinator, firstWorker, secondWorker] = processIds.map(Number);

await openConsole(executablePath, url, {}, async (page) => {
  const waitForHealth = (text) => page.locator("#health", { hasText: text }).waitFor();
  const checkPause = async (processId, expectedText) => {
    process.kill(processId, "SIGSTOP");
    await waitForHealth(expectedText).finally(() => process.kill(processId, "SIGCONT"));
  };
  await waitForHealth("2 coordinators and 2 workers active");
  await checkPause(otherCoordinator, "no answer from coordinator-2");
  await checkPause(ownCoordinator, "The coordinator does not answer");
  await page.evaluate(() => getSelection().selectAllChildren(document.body));
  process.kill(secondWorker, "SIGKILL");
  await waitForHealth("Lost: worker-2");
  await page.locator("#nodes tr", { hasText: /worker-2.*lost/s }).waitFor();
  await page.evaluate(() => getSelection().empty());
  await checkPause(firstWorker, /No worker is active.*Not responding: worker-1/);

  process.kill(firstWorker, "SIGKILL");
  await waitForHealth(/No worker is active.*Lost: worker-[12], worker-[12]/);
  const outcome = fetch(`${url}/v1/query`, { method: "POST", body: JSON.stringify({ sql: "SELECT count(*) FROM events", settings: { "sluice.tenant": "77" } }) });
  // The query is still active, and its wait already counts.
  await waitForTenant(page, "77", { Queries: /^0$/, Active: /^1$/, "Queue time": /^[\d.]+ s$/ });
  assert.match(await (await outcome).text(), /57P03/);
});
