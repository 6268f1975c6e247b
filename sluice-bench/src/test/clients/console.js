// Drives the web console in headless Chromium. Arguments: the console's URL and Chromium's path.
import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [url, executablePath] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`request to ${request.url()}`));
  const runStatement = async (sql) => {
    await page.fill("#sql", sql);
    await page.click("#run");
  };

  await page.goto(url);
  await page.locator("#nodes td", { hasText: "worker-3" }).waitFor();

  const markup = "<img src=x onerror=alert(1)>";
  await runStatement(`SELECT '${markup}' AS "<b>name</b>", 9007199254740993 AS exact`);
  await page.locator("#result-status", { hasText: "checksum" }).waitFor();
  assert.deepEqual(await page.locator("#result :is(th, td)").allTextContents(), ["<b>name</b>", "exact", markup, "9007199254740993"]);
  await page.locator("#queries td", { hasText: markup }).waitFor();
  assert.equal(await page.locator("main img").count(), 0);

  await runStatement("SELECT count(*) FROM events a, events b, events c WHERE a.event_id + b.event_id < c.event_id");
  await page.locator("#stages .stage", { hasText: "Scan" }).first().waitFor();
  await page.click("#queries button.cancel");
  await page.locator("#result-status", { hasText: "57014" }).waitFor();
  assert.deepEqual(problems, []);
} finally {
  await browser.close();
}
