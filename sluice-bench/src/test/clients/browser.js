import assert from "node:assert/strict";
import { chromium } from "playwright-core";

/**
 * Runs `check` on the console at `url`, which must raise no error and contact no other host.
 * @param {string} executablePath
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} options
 * @param {(page: import("playwright-core").Page) => Promise<void>} check
 */
export async function openConsole(executablePath, url, options, check) {
  const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  try {
    const page = await browser.newPage({ viewport: { width: 1440, height: 1300 }, ...options });
    page.setDefaultTimeout(60_000);
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("request", (request) => request.url().startsWith(url) || problems.push(`request to ${request.url()}`));
    await page.goto(url);
    await check(page).finally(() => assert.deepEqual(problems, []));
  } finally {
    await browser.close();
  }
}

/**
 * Returns once the row of `tenant` in the table of tenants matches `expectedCells`.
 * @param {import("playwright-core").Page} page
 * @param {string} tenant
 * @param {Record<string, RegExp>} expectedCells by column title
 */
export async function waitForTenant(page, tenant, expectedCells) {
  const titles = await page.locator("#tenants th").allTextContents();
  let row = page.locator("#tenants tbody tr", { has: page.getByRole("link", { name: tenant, exact: true }) });
  for (const [title, hasText] of Object.entries(expectedCells)) {
    row = row.filter({ has: page.locator(`td:nth-child(${titles.indexOf(title) + 1})`, { hasText }) });
  }
  await row.waitFor();
}
