// Checks Sequelize against the dashboard tables. The PG* variables name the server.
import assert from "node:assert/strict";
import { DataTypes, QueryTypes, Sequelize } from "sequelize";

const { PGHOST: host, PGPORT: port, PGUSER: username, PGDATABASE: database } = process.env;

for (const [timezone, expectedText] of [["+00:00", "2026-01-01 00:00:00+00"], ["-03:30", "2025-12-31 20:30:00-03:30"]]) {
  const sequelize = new Sequelize({ dialect: "postgres", host, port, username, database, timezone, logging: false });
  const selectRow = (sql) => sequelize.query(sql, { type: QueryTypes.SELECT, plain: true });
  assert.deepEqual(await selectRow("SELECT (timestamptz '2026-01-01 00:00Z')::text AS text"), { text: expectedText });

  assert.ok((await sequelize.getQueryInterface().showAllTables()).includes("events"));
  assert.equal((await sequelize.getQueryInterface().describeTable("events")).event_id.type, "BIGINT");

  const events = sequelize.define("events", { event_id: { type: DataTypes.BIGINT, primaryKey: true }, tenant_id: DataTypes.INTEGER }, { timestamps: false });
  const { tenant_id, count } = await selectRow("SELECT tenant_id, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 1");
  const page = await sequelize.transaction((transaction) => events.findAndCountAll({ where: { tenant_id }, order: ["event_id"], limit: 2, transaction }));
  assert.deepEqual([page.rows.length, page.count], [2, Number(count)]);
  await sequelize.close();
}
