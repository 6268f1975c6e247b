// Signs in with tokens from Chromium, HTTP and node-postgres.
// Arguments: Chromium's path, the URL, the PostgreSQL port, the key file and the allowed origin.
import assert from "node:assert/strict";
import { createHmac, generateKeyPairSync, sign } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import pg from "pg";
import { chromium, request } from "playwright-core";

const [executablePath, url, pgPort, keyFile, origin] = process.argv.slice(2);
const [firstKey, secondKey] = [0, 1].map(() => generateKeyPairSync("rsa", { modulusLength: 2048 }));
const TENANT_SQL = "SELECT DISTINCT tenant_id::int FROM events";
// The test's certificate authority is unknown to the clients.
const http = await request.newContext({ ignoreHTTPSErrors: true });

function createToken(claims = {}, key = firstKey, alg = "RS256") {
  const payload = { iss: "application", aud: "sluice", tenant: "1", exp: Math.floor(Date.now() / 1000) + 600, ...claims };
  const text = [{ alg }, payload].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const signatures = {
    RS256: sign("sha256", Buffer.from(text), key.privateKey),
    HS256: createHmac("sha256", key.publicKey.export({ type: "spki", format: "der" })).update(text).digest(),
    none: Buffer.alloc(0),
  };
  return `${text}.${signatures[alg].toString("base64url")}`;
}

function sendQuery(token, headers = {}, settings = {}) {
  return http.post(`${url}/v1/query`, { headers: { Authorization: `Bearer ${token}`, ...headers }, data: { sql: TENANT_SQL, settings } });
}

async function publishKey(key) {
  writeFileSync(keyFile, JSON.stringify({ keys: [key.publicKey.export({ format: "jwk" })] }));
  for (let attemptCount = 0; !(await sendQuery(createToken({}, key))).ok(); attemptCount++) {
    assert.ok(attemptCount < 300, "the new key is refused");
    await setTimeout(100);
  }
}

async function openConnection(password) {
  const client = new pg.Client({ port: pgPort, user: "token", password, ssl: { rejectUnauthorized: false } });
  // The server closes the connection of a withdrawn token.
  client.on("error", () => {});
  await client.connect();
  return client;
}

await publishKey(firstKey);
const token = createToken({ sub: "alice" });
const invalidClaims = [
  { exp: Math.floor(Date.now() / 1000) - 1 }, { exp: undefined }, { exp: null }, { nbf: 2 ** 32 }, { exp: -1.8e16 }, { nbf: 1.8e16 },
  { iss: "other" }, { iss: undefined }, { aud: "other" }, { aud: undefined },
  { tenant: undefined }, { tenant: null }, { tenant: "" }, { tenant: ["1", "2"] }, { tenant: 1.5 }, { tenant: 1e20 },
];
const invalidTokens = [
  ...invalidClaims.map((claims) => createToken(claims)),
  createToken({}, secondKey), createToken({}, firstKey, "none"), createToken({}, firstKey, "HS256"), "a.b.c", "bnVsbA.e30.AA",
];
for (const invalidToken of invalidTokens) {
  assert.equal((await sendQuery(invalidToken)).status(), 401, invalidToken);
  await assert.rejects(openConnection(invalidToken), { code: "28000" });
}
assert.match(await (await sendQuery(createToken({ tenant: 2 }))).text(), /"rows":\[\[2]]/);
assert.match(await (await sendQuery(token, {}, { "sluice.tenant": "2" })).text(), /^{"type":"error","sqlstate":"42501"/);
const foreignReply = await sendQuery(token, { Origin: "http://localhost:1" });
assert.deepEqual([foreignReply.status(), foreignReply.headers()["access-control-allow-origin"]], [403, undefined]);
assert.equal((await sendQuery("", { Origin: origin, Authorization: `Basic ${btoa("sluice:test password")}` })).status(), 403);

const client = await openConnection(token);
assert.deepEqual((await client.query(TENANT_SQL)).rows, [{ tenant_id: 1 }]);
await assert.rejects(client.query("SET sluice.tenant = 2"), { code: "42501" });

const html = readFileSync("../../../../docs/examples/dashboard.html");
const application = createServer((message, reply) => reply.end(message.url === "/sluice-token" ? JSON.stringify({ url, token }) : html));
application.listen(new URL(origin).port, "127.0.0.1");
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
try {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(origin);
  await page.locator("#chart:not(:empty)").waitFor();
  assert.equal(await page.textContent("#chart"), "DE5000US5000");

  await page.route("**/sluice-token", (route) => route.fulfill({ status: 503 }), { times: 1 });
  await page.reload();
  await page.locator("#chart", { hasText: "the token request failed with HTTP status 503" }).waitFor();
  await page.route("**/sluice-token", (route) => route.fulfill({ json: { url, token: createToken({ tenant: "999" }) } }), { times: 1 });
  await page.reload();
  await page.locator("#chart", { hasText: "No events" }).waitFor();

  await publishKey(secondKey);
  await assert.rejects(client.query(TENANT_SQL), { code: "28000" });
  await page.reload();
  await page.locator("#chart", { hasText: "the token is refused" }).waitFor();
} finally {
  await Promise.all([browser.close(), client.end(), http.dispose()]);
  application.close();
}
