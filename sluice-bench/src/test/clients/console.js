// Drives the web console in headless Chromium, through a load balancer that alternates between two coordinators.
// Arguments: Chromium's path and the coordinators' URLs.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import pg from "pg";
import { openConsole, waitForTenant } from "./browser.js";

const ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000000) AS n WHERE n % 7 = 1";

const [executablePath, ...coordinatorUrls] = process.argv.slice(2);

let requestCount = 0;
const balancer = http.createServer((request, response) => {
  const target = coordinatorUrls[requestCount++ % coordinatorUrls.length] + request.url;
  const forwarded = http.request(target, { method: request.method, headers: request.headers }, (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers)));
  request.pipe(forwarded);
});
await once(balancer.listen(0, "127.0.0.1"), "listening");

/** Returns the last line of the query's response. */
async function runQuery(coordinatorIndex, tenant, sql) {
  const response = await fetch(`${coordinatorUrls[coordinatorIndex]}/v1/query`, { method: "POST", body: JSON.stringify({ sql, settings: { "sluice.tenant": tenant } }) });
  return JSON.parse((await response.text()).trim().split("\n").at(-1));
}

/** Returns after the page has shown a status that was requested after this call. */
async function waitForRefresh(page) {
  for (let count = 0; count < 2; count++) await page.waitForRequest(/v1\/status/);
}

async function checkEditor(page) {
  const runStatement = async (sql, expectedStatus) => {
    await page.fill("#sql", sql);
    await page.click("#run");
    await page.locator("#result-status", { hasText: expectedStatus }).waitFor();
  };
  const markup = "<img src=x onerror=alert(1)>";
  await runStatement(`SELECT '${markup}' AS "<b>name</b>", 9007199254740993 AS exact, E' a  b\\nc' AS text`, "checksum");
  assert.deepEqual(await page.locator("#result :is(th, td)").allInnerTexts(), ["<b>name</b>", "exact", "text", markup, "9007199254740993", " a  b\nc"]);
  await page.locator("#queries td", { hasText: markup }).waitFor();
  assert.equal(await page.locator("main img").count(), 0);

  await page.route("**/v1/query", (route) => route.fulfill({ status: 504, contentType: "application/json", body: '{"message":"timeout"}\n' }), { times: 1 });
  await runStatement("SELECT 1", "HTTP status 504");

  await runStatement("SELECT '😀',\n  missing FROM events", "42703");
  assert.equal(await page.innerText("#error-location"), "Line 2, column 3:\n  missing FROM events\n  ^");
  assert.equal(await page.$eval("#sql", (input) => input.value.slice(input.selectionStart, input.selectionEnd)), "missing");

  await page.locator("#nodes tbody tr", { hasText: /worker.*\d+%.*B\/s.*B\/s\s*\d+%/s }).first().waitFor();

  await runStatement("SELECT repeat('x', 20000)", "checksum");
  assert.ok((await page.innerText("#result td")).length < 1000);
  await page.locator("#result").getByRole("link").click();
  assert.equal(await page.innerText("#result td"), "x".repeat(20000));
  await page.locator("#detail-summary", { hasText: "finished" }).waitFor();
  await runStatement("SELCT 0", "42601");
  await page.locator("#detail-summary", { hasNotText: "finished" }).waitFor();
}

async function checkSearch(page) {
  await runQuery(1, "5", "SELECT 1 / 0 AS\n  rare_failure");
  for (let index = 0; index < 300; index++) await runQuery(1, "6", "SELECT 1 / 0 AS frequent_failure");
  await page.getByLabel("State", { exact: true }).selectOption("failed");
  await page.locator("#running-count", { hasText: "only the first 100" }).waitFor();
  await page.getByLabel("Search").fill("as RARE_fail");
  await page.locator("#queries tbody tr:only-child", { hasText: "division by zero" }).getByRole("link").click();
  await page.reload();
  await page.locator("#detail", { hasText: /tenant 5, on coordinator-2 · started \d{4}-.*22012.*rare_failure/s }).waitFor();
  await page.locator("#queries tbody tr:only-child", { hasText: "rare_failure" }).waitFor();
  await page.getByLabel("Search").fill("");
  await page.getByLabel("State", { exact: true }).selectOption("active");
}

/** Statements that fail before they run, and timeouts, count as failures of their tenant and are listed. */
async function checkFailureCounts(page) {
  const client = new pg.Client({ options: "-c sluice.tenant=9" });
  await client.connect();
  for (let index = 0; index < 10; index++) {
    await assert.rejects(client.query("SELECT $1::integer AS bad_parameter", ["text"]), { code: "22P02" });
    await assert.rejects(client.query("SELCT $1", [1]), { code: "42601" });
    await assert.rejects(client.query("SELCT 1"), { code: "42601" });
    assert.equal((await runQuery(1, "9", "SELCT 2")).sqlstate, "42601");
  }
  await client.query("SET statement_timeout = '500ms'");
  await assert.rejects(client.query(ENDLESS_QUERY), { code: "57014" });
  await client.end();
  await waitForTenant(page, "9", { Queries: /^41$/, Failed: /^41$/ });
  await page.getByLabel("State", { exact: true }).selectOption("failed");
  for (const hasText of ["bad_parameter", "SELCT $1", "SELCT 1", "SELCT 2", "statement timeout"]) {
    await page.locator("#queries tbody tr", { hasText }).first().waitFor();
  }
}

async function checkLatencyLabel(page) {
  const label = page.locator("#latency-value", { hasText: /^last second, estimated: p50 [\d.]+ \S*s, p99 [\d.]+ \S*s$/ });
  let isWaiting = true;
  const appearance = label.waitFor().finally(() => (isWaiting = false));
  while (isWaiting) await runQuery(0, "5", "SELECT 1");
  await appearance;
}

/** Gives the page the counters from before and after one query, whose exact latency every percentile must approximate. */
async function checkPercentiles(page) {
  const fetchStatus = async () => (await fetch(`${coordinatorUrls[0]}/v1/status`)).json();
  await waitForRefresh(page);
  const before = await fetchStatus();
  let json = before;
  await page.route(/v1\/status/, (route) => route.fulfill({ json }));
  await page.locator("#latency-value", { hasText: "idle" }).waitFor();
  const label = page.waitForFunction(() => document.getElementById("latency-value").textContent.match(/p50 .*/)?.[0]);
  await runQuery(0, "5", "SELECT sum(n % 7) FROM generate_series(1, 1000000) AS n");
  while (json.totals.finished_count === before.totals.finished_count) json = await fetchStatus();
  const text = await (await label).jsonValue();
  await page.unrouteAll({ behavior: "wait" });
  const expectedSeconds = json.totals.latency_seconds - before.totals.latency_seconds;
  const percentiles = [...text.matchAll(/p\d\d ([\d.]+) (m?s)/g)].map(([, value, unit]) => (unit === "s" ? Number(value) : value / 1000));
  assert.equal(percentiles.length, 2);
  for (const seconds of percentiles) assert.ok(Math.abs(seconds / expectedSeconds - 1) <= 0.1, `${text}, expected ${expectedSeconds} s`);
}

async function checkRunawayQueries(page) {
  await page.hover("h1");
  const outcomes = [0, 1].map((index) => runQuery(index, "2", ENDLESS_QUERY));
  const rows = page.locator("#queries tbody tr");
  await page.locator("#queries button.cancel").nth(1).waitFor();
  await page.locator("#tenants tbody tr:first-child a", { hasText: /^2$/ }).waitFor();

  const link = rows.first().getByRole("link");
  const queryId = await link.innerText();
  await link.click();
  const usage = page.locator("#stages .usage", { hasText: /ran [1-9][\d.]* m?s/ });
  await page.locator("#detail-summary", { hasText: queryId }).waitFor();
  await usage.first().waitFor();
  await page.locator("#stages .operator", { hasText: /^Filter[1-9]/ }).waitFor();
  const stageText = await page.innerText("#stages");
  await page.waitForFunction((text) => document.getElementById("stages").innerText !== text, stageText);

  const selectElapsedTime = (cell) => (getSelection().selectAllChildren(cell), getSelection().toString());
  const selection = await rows.first().locator("td.number").first().evaluate(selectElapsedTime);
  await waitForRefresh(page);
  assert.deepEqual(await page.evaluate(() => [getSelection().toString(), document.activeElement.textContent]), [selection, queryId]);
  await page.evaluate(() => getSelection().empty());

  const box = await rows.first().getByRole("button").boundingBox();
  await page.mouse.click(box.x + 5, box.y + 5);
  assert.equal((await Promise.race(outcomes)).sqlstate, "57014");
  await waitForRefresh(page);
  await page.mouse.click(box.x + 5, box.y + 5);
  await waitForRefresh(page);
  assert.match(await rows.first().innerText(), new RegExp(`${queryId}.*canceled`, "s"));
  assert.match(await rows.last().innerText(), /running/);
  await rows.last().getByRole("button").click();
  await Promise.all(outcomes);
}

/** In a narrow window and under a resting pointer, a new query appears with its tenant and its button. */
async function checkNewQuery(page) {
  await page.setViewportSize({ width: 1100, height: 1300 });
  await page.getByLabel("State", { exact: true }).selectOption("");
  const rows = page.locator("#queries tbody tr");
  await rows.nth(50).waitFor();
  await rows.first().locator("td").nth(1).hover();
  const outcome = runQuery(0, "20000000000000001", ENDLESS_QUERY);
  const row = page.locator("#queries tbody tr:first-child", { hasText: "20000000000000001" });
  const box = await row.getByRole("button").boundingBox();
  assert.ok(box.x + box.width <= 1100);
  assert.ok(await row.locator("td").nth(2).evaluate((cell) => cell.scrollWidth <= cell.clientWidth));
  await page.locator("#latency-value", { hasText: "none ended, 1 queued or running" }).waitFor();

  await row.getByRole("link").click();
  await page.locator("#detail-summary", { hasText: "running" }).waitFor();
  const isLookup = (url) => url.pathname.startsWith("/v1/query/");
  await page.route(isLookup, (route) => (route.request().method() === "GET" ? route.fulfill({ status: 404 }) : route.continue()));
  await page.locator("#detail-summary", { hasText: "ended, outcome unknown" }).waitFor();
  await row.getByRole("button").click();
  assert.equal((await outcome).sqlstate, "57014");
}

await openConsole(executablePath, `http://127.0.0.1:${balancer.address().port}`, {}, async (page) => {
  await page.locator("#health", { hasText: "2 coordinators and 2 workers active" }).waitFor();
  await checkEditor(page);
  await checkFailureCounts(page);
  await checkLatencyLabel(page);
  await checkPercentiles(page);
  await checkSearch(page);
  await checkRunawayQueries(page);
  await checkNewQuery(page);
});
balancer.close().closeAllConnections();
