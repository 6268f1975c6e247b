// Checks that Cube generates a model of the dashboard tables, and that its queries on that model are
// right. Its API server needs a native module that is not in its packages. The PG* variables name the server.
import assert from "node:assert/strict";
import { createRequire } from "node:module";

Object.assign(process.env, {
  CUBEJS_TELEMETRY: "false",
  // The other planner is in the native module.
  CUBEJS_TESSERACT_SQL_PLANNER: "false",
});
const require = createRequire(import.meta.url);
const { PostgresDriver } = require("@cubejs-backend/postgres-driver");
const { compile, PostgresQuery, ScaffoldingTemplate } = require("@cubejs-backend/schema-compiler");

const driver = new PostgresDriver({ host: process.env.PGHOST, port: process.env.PGPORT, user: "sluice", database: "sluice" });
const schema = await driver.tablesSchema();
assert.ok(schema.public.events.some((column) => column.name === "event_time"));
const generatedFiles = new ScaffoldingTemplate(schema, driver, { snakeCase: true })
  .generateFilesByTableNames(["public.events", "public.orders"]);
const revenueFile = {
  fileName: "revenue.js",
  content: `
    cube("revenue", {
      extends: orders,
      measures: {
        buyers: { sql: "user_id", type: "count_distinct" },
        weekly: { sql: "amount", type: "sum", rolling_window: { trailing: "7 day" } },
      },
    });`,
};

const repository = { localPath: () => ".", dataSchemaFiles: async () => [...generatedFiles, revenueFile] };
// The model has no Jinja template, for which the compiler would need the native module.
const compilers = await compile(repository, { adapter: "postgres", nativeInstance: { newJinjaEngine: () => ({}) } });

async function loadRows(query) {
  const [sql, parameters] = new PostgresQuery(compilers, { timezone: "UTC", ...query }).buildSqlAndParams();
  const rows = await driver.query(sql, parameters);
  return rows.map((row) => query.measures.map((measure) => Number(row[measure.replace(".", "__")])));
}

async function selectRows(sql) {
  return (await driver.query(sql, [])).map((row) => Object.values(row).map(Number));
}

assert.deepEqual(
  await loadRows({
    measures: ["events.count"],
    timeDimensions: [{ dimension: "events.event_time", granularity: "week" }],
    filters: [{ member: "events.country", operator: "contains", values: ["u", "e"] }],
    timezone: "Asia/Tokyo",
  }),
  await selectRows(`SELECT count(*) FROM events WHERE country ~* 'u|e'
    GROUP BY date_trunc('week', event_time + interval '9 hours') ORDER BY min(event_time)`));

const [{ day }] = await driver.query("SELECT (max(order_time)::date - 1)::text AS day FROM orders", []);
assert.deepEqual(
  await loadRows({
    measures: ["revenue.buyers", "revenue.weekly"],
    timeDimensions: [{ dimension: "revenue.order_time", granularity: "day", dateRange: [day, day] }],
  }),
  await selectRows(`SELECT count(DISTINCT user_id) FILTER (WHERE order_time::date = '${day}') AS buyers, sum(amount)
    FROM orders WHERE order_time::date BETWEEN date '${day}' - 6 AND '${day}'`));

await driver.release();
