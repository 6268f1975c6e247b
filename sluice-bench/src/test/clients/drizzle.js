// Checks Drizzle's queries and `drizzle-kit pull` against the dashboard tables. The PG* variables name the server.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { integer, pgTable } from "drizzle-orm/pg-core";

const url = `postgresql://sluice@${process.env.PGHOST}:${process.env.PGPORT}/sluice`;
const database = drizzle(url);
const events = pgTable("events", { tenant: integer("tenant_id") });
const [first] = await database.select().from(events).limit(1);
assert.deepEqual(await database.selectDistinct().from(events).where(eq(events.tenant, first.tenant)), [first]);
await database.$client.end();

const outputDirectory = mkdtempSync(`${tmpdir()}/drizzle-`);
try {
  execFileSync("node_modules/.bin/drizzle-kit", ["pull", "--dialect=postgresql", `--url=${url}`, `--out=${outputDirectory}`]);
  assert.match(readFileSync(`${outputDirectory}/schema.ts`, "utf8"), /eventTime: timestamp\("event_time"/);
} finally {
  rmSync(outputDirectory, { recursive: true });
}
