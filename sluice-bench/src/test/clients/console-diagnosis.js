// Checks that the console explains slow queries: one of the cluster, and those of a mocked hour on 200 workers.
// Arguments: Chromium's path and a coordinator's URL.
import assert from "node:assert/strict";
import { openConsole } from "./browser.js";

const WORKER_COUNT = 200;
const SLOW_WORKER_ID = "worker-137";

const [executablePath, url] = process.argv.slice(2);

async function checkRealQuery(page) {
  const traceparent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01";
  const body = { sql: "SELECT sum(n % 7) AS diagnosed FROM generate_series(1, 30000000) AS n", settings: { application_name: "<b>panel</b>", "sluice.tenant": "diagnosis" } };
  const response = await fetch(`${url}/v1/query`, { method: "POST", headers: { traceparent }, body: JSON.stringify(body) });
  const queryId = JSON.parse((await response.text()).split("\n")[0]).query_id;
  await page.goto(`${url}/?query=${queryId}&tenant=diagnosis`);
  await page.locator("#detail pre", { hasText: `application_name: <b>panel</b> traceparent: ${traceparent}` }).waitFor();
  await page.locator("#path-legend", { hasText: "computing" }).waitFor();
  await page.locator("#timeline tbody tr:nth-child(2)", { hasText: /^worker-[12]/ }).locator(".reason-computing").waitFor();
  await page.locator("#shapes tbody tr:only-child", { hasText: "SELECT sum(n % ?) AS diagnosed FROM generate_series(?) AS n" }).waitFor();
  await page.locator("#causes a", { hasText: /^worker-[12]$/ }).first().waitFor();
  return queryId;
}

/** The p99 was high from 32 to 28 minutes ago, because of one worker's storage. */
async function mockLargeCluster(page, queryId) {
  const workerIds = Array.from({ length: WORKER_COUNT }, (_, index) => `worker-${index + 1}`);
  const [status, query] = await Promise.all(["status", `query/${queryId}`].map(async (path) => (await fetch(`${url}/v1/${path}`)).json()));
  const worker = status.nodes.find((node) => node.role === "worker");
  await page.route(/v1\/status/, (route) => route.fulfill({ json: { ...status, nodes: workerIds.map((node_id) => ({ ...worker, node_id })) } }));

  const endSeconds = 10 * Math.floor(Date.now() / 10_000);
  const rows = Array.from({ length: 361 }, (_, index) => {
    const isSlow = Math.abs(index - 180) <= 12;
    const causes = isSlow ? { reasons: { storage: 90, computing: 10 }, workers: { [SLOW_WORKER_ID]: 85 } } : { reasons: { computing: 70, run_queue: 30 }, workers: { "worker-2": 3 } };
    const tail = { query_count: 100, ...causes, tenants: { 7: 20 }, slowest_query_id: isSlow ? "00000000000000aa" : queryId, slowest_millis: 4000 };
    return { start_seconds: endSeconds - 3600 + 10 * index, finished_count: 10_000, failed_count: 0, p50_millis: 20, p99_millis: isSlow ? 3000 : 200, tail };
  });
  await page.route(/v1\/history/, (route) => route.fulfill({ json: { rows, unreachable_coordinators: [] } }));

  const workers = workerIds.map((worker_id) => {
    const isSlow = worker_id === SLOW_WORKER_ID;
    return { worker_id, start_millis: 0, end_millis: isSlow ? 4000 : 100, critical_millis: isSlow ? 4000 : 0, cpu_millis: 100, scanned_row_count: 1000, wait_millis: { computing: 100, storage: isSlow ? 3900 : 0 } };
  });
  await page.route(/v1\/query\/0+aa/, (route) => route.fulfill({ json: { ...query, query_id: "00000000000000aa", elapsed_millis: 4000, wait_millis: { computing: 100, storage: 3900 }, workers } }));
}

async function checkPastSlowdown(page) {
  await page.goto(url);
  await page.locator("#causes", { hasText: /computing\s*70%/ }).waitFor();
  const chart = await page.locator("#latency-chart").boundingBox();
  const peak = await page.locator("#latency-chart .reason-storage").boundingBox();
  assert.ok(Math.abs((peak.x + peak.width / 2 - chart.x) / chart.width - 0.5) < 0.1);
  await page.mouse.click(peak.x + peak.width / 2, peak.y + peak.height / 2);
  await page.locator("#causes", { hasText: new RegExp(`storage\\s*90%.*${SLOW_WORKER_ID}\\s*85%`, "s") }).waitFor();
  await page.locator("#nodes tbody tr:first-child", { hasText: SLOW_WORKER_ID }).waitFor();
  assert.equal(await page.locator("#nodes tbody tr").count(), WORKER_COUNT);

  await page.locator("#causes .slowest a").click();
  const slowLane = page.locator("#timeline tbody tr:nth-child(2)", { hasText: SLOW_WORKER_ID });
  const [bar, storage] = await Promise.all([".bar", ".reason-storage"].map((selector) => slowLane.locator(selector).boundingBox()));
  assert.ok(storage.width > 0.95 * bar.width);
  assert.equal(await page.locator("#timeline tbody tr").count(), WORKER_COUNT + 1);
  await slowLane.getByRole("link").click();
  await page.locator("#nodes tbody tr:only-child", { hasText: SLOW_WORKER_ID }).waitFor();

  await page.getByRole("button", { name: "Now" }).click();
  await page.locator("#causes", { hasText: /computing\s*70%/ }).waitFor();
}

await openConsole(executablePath, url, {}, async (page) => {
  await mockLargeCluster(page, await checkRealQuery(page));
  await checkPastSlowdown(page);
});
