// Checks TypeORM against the dashboard tables. The PG* variables name the server.
import assert from "node:assert/strict";
import { DataSource, EntitySchema } from "typeorm";

const events = new EntitySchema({ name: "events", columns: { event_id: { type: "bigint", primary: true }, tenant_id: { type: "int" } } });
const source = await new DataSource({ type: "postgres", entities: [events] }).initialize();
const [{ tenant_id, count }] = await source.query("SELECT tenant_id, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 1");
const [rows, rowCount] = await source.getRepository(events).findAndCount({ where: { tenant_id }, order: { event_id: "ASC" }, take: 2 });
assert.deepEqual([rows.length, rowCount], [2, Number(count)]);
await source.destroy();
