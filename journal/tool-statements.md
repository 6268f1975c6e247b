# Statements of tools

| Decision | Rejected option |
|---|---|
| `pg_cancel_backend` for a query's rows runs the query for the process ids, and the coordinator then signals. A constant id needs no worker at all. | Evaluating the condition on the coordinator, where a client's pattern has no step limit. |
| `set_config ... FROM pg_settings WHERE name = constant` is a change that depends on the setting's existence. | Changes from workers' rows: a tenant could then change after a scan has begun. |
| `EXPLAIN` starts with PostgreSQL's line of estimates, the only one that `postgres_fdw` reads. A user that is bound to a tenant gets constants. | Estimates for each operator, which plans do not keep. |
| A subquery in a frame offset is `0A000`. | An offset column: window operators read their offsets once. |

Each real tool found what no replayed statement had: `drizzle-kit pull` needed `regtype[]`, then five identity columns of `information_schema.columns`, then `pg_stat_user_indexes`. Superset and Cube needed nothing.
Cube's API server and default planner are a native module outside its packages, so its test runs the generator, the JavaScript planner and the driver.
