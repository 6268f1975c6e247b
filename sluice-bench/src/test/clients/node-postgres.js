// Checks node-postgres against the dashboard tables. The PG* variables name the server.
import assert from "node:assert/strict";
import pg from "pg";
import Cursor from "pg-cursor";

const client = new pg.Client({ statement_timeout: 120_000 });
const notices = [];
client.on("notice", (notice) => notices.push(notice.message));
await client.connect();

const parameters = [7, "é'", [1, 2], new Date("2026-01-02T03:04:05.678Z"), "1.005"];
const result = await client.query({
  name: "named",
  text: "SELECT $1::int + 1 AS sum, $2 AS text, 2 = ANY($3) AS found, $4::timestamptz AS time, $5::numeric(10,3) AS exact",
  values: parameters,
});
assert.deepEqual(result.rows, [{ sum: 8, text: "é'", found: true, time: parameters[3], exact: "1.005" }]);
assert.equal(result.rowCount, 1);
assert.match(notices.at(-1), /^end of result: query_id=\w+ row_count=1 checksum=[0-9a-f]{16}$/);

await assert.rejects(client.query("SELECT missing FROM events WHERE tenant_id = $1", [1]), { code: "42703", position: "8" });

const expectedCount = Number((await client.query("SELECT count(*) FROM events")).rows[0].count);
const cursor = client.query(new Cursor("SELECT event_id FROM events"));
let rowCount = 0;
for (let rows = await cursor.read(9999); rows.length > 0; rows = await cursor.read(9999)) rowCount += rows.length;
assert.equal(rowCount, expectedCount);
await cursor.close();
await client.end();
