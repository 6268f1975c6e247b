// Signs in to the console of a secure cluster. Arguments: Chromium's path, the URL, and a bound user's name and password.
import assert from "node:assert/strict";
import { openConsole } from "./browser.js";

const [executablePath, url, username, password] = process.argv.slice(2);

// The test's certificate authority is unknown to the browser.
const createOptions = (text) => ({ ignoreHTTPSErrors: true, httpCredentials: { username, password: text } });

await openConsole(executablePath, url, createOptions("wrong"), async (page) => {
  assert.match(await page.innerText("body"), /^Sign-in failed: password authentication failed/);
});
await openConsole(executablePath, url, createOptions(password), async (page) => {
  await page.locator("#identity", { hasText: username }).waitFor();
  assert.equal(await page.isVisible("#nodes"), false);
  await page.click("#run");
  await page.locator("#tenants tbody tr:only-child a", { hasText: /^1$/ }).waitFor();
  assert.match(await page.textContent("#tenant-period"), /including service users/);
});
