// Checks the console's labels under failures and after an absence, and its layout with large results.
// Arguments: Chromium's path and a coordinator's URL.
import assert from "node:assert/strict";
import { openConsole } from "./browser.js";

const [executablePath, url] = process.argv.slice(2);

async function runStatement(page, sql, expectedStatus) {
  await page.fill("#sql", sql);
  await page.click("#run");
  await page.locator("#result-status", { hasText: expectedStatus }).waitFor();
}

/** Submits `sql` repeatedly until `condition` settles. */
async function submitUntil(sql, condition) {
  let isWaiting = true;
  const submitRepeatedly = async () => {
    while (isWaiting) await (await fetch(`${url}/v1/query`, { method: "POST", body: JSON.stringify({ sql }) })).text();
  };
  await Promise.all([condition.finally(() => (isWaiting = false)), submitRepeatedly()]);
}

async function checkFailureLabels(page) {
  const labels = [
    page.locator("#health.failed", { hasText: /[1-9][\d,]* of [\d,]+ queries failed in the last/ }),
    page.locator("#throughput-value", { hasText: /[1-9][\d,]* queries\/s, [1-9][\d,]* failed/ }),
    page.locator("#latency-value", { hasText: "none succeeded" }),
  ];
  await submitUntil("SELECT 1 / 0", Promise.all(labels.map((label) => label.waitFor())));
  await page.locator("#health:not(.failed)").waitFor();
}

/** The page's clock advances by 10 minutes between two refreshes, as it does in a hidden tab. */
async function checkAbsence(page) {
  await page.locator("#nodes td", { hasText: "B/s" }).first().waitFor();
  const label = page.evaluate(async () => {
    const getTime = performance.now.bind(performance);
    performance.now = () => getTime() + 600_000;
    const element = document.getElementById("throughput-value");
    await new Promise((resolve) => new MutationObserver(resolve).observe(element, { childList: true }));
    return ["throughput-value", "latency-value", "nodes"].map((id) => document.getElementById(id).textContent);
  });
  await submitUntil("SELECT 1", label);
  const [throughputText, latencyText, nodeText] = await label;
  assert.match(throughputText, /^last 6\d\d s: /);
  assert.doesNotMatch(latencyText, /last second/);
  assert.doesNotMatch(nodeText, /B\/s/);
}

async function checkLongCell(page) {
  await runStatement(page, "SELECT repeat('x', 20000)", "checksum");
  const expectedUrl = page.url();
  await page.locator("#result").getByRole("link").click();
  assert.equal(page.url(), expectedUrl);
}

async function checkWideResult(page) {
  await runStatement(page, `SELECT ${Array(100).fill("n").join(", ")} FROM generate_series(1, 300) AS n ORDER BY 1`, "300 rows");
  const firstCells = page.locator("#result td:first-child");
  assert.equal(await firstCells.count(), 100);
  for (const expectedCount of [200, 300]) {
    await firstCells.last().scrollIntoViewIfNeeded();
    await firstCells.nth(expectedCount - 1).waitFor();
  }
  assert.deepEqual(await firstCells.allTextContents(), Array.from({ length: 300 }, (_, index) => String(index + 1)));
}

async function checkLongError(page) {
  await runStatement(page, "SELECT repeat('x', 2000)::integer", "22P02");
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
}

async function checkStatementWidth(page) {
  const { width } = await page.locator("#queries th", { hasText: "Statement" }).boundingBox();
  assert.ok(width >= 360, `width=${width}`);
}

/** The response has no worker ids, as for a tenant-bound user's running query. */
async function checkHiddenWorkers(page) {
  await page.route(/v1\/query\/\w+/, async (route) => {
    const query = await (await route.fetch()).json();
    await route.fulfill({ json: { ...query, state: "running", end_time: null, worker_ids: [] } });
  });
  await runStatement(page, "SELECT count(*) FROM events", "checksum");
  await page.locator("#detail-summary", { hasText: "running" }).waitFor();
  assert.doesNotMatch(await page.textContent("#detail-summary"), /0 workers/);
  await page.unrouteAll({ behavior: "wait" });
}

await openConsole(executablePath, url, { viewport: { width: 1280, height: 1300 } }, async (page) => {
  for (const check of [checkFailureLabels, checkAbsence, checkLongCell, checkWideResult, checkLongError, checkStatementWidth, checkHiddenWorkers]) {
    await check(page);
  }
});
