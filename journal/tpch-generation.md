# Generating TPC-H in parallel

Each task appends one file's rows to a DuckDB table and copies it to Parquet. Scale factor 10, on a shared 32-core machine:

| Design | Result |
|---|---|
| One database, a table per task, 6 tasks | 2 cores busy on average. Stopped after more than 90 s with 11 of 43 files written. A thread dump had all six threads in `duckdb_appender_flush`. |
| One database per task, 8 tasks (chosen) | 45 s for all files, with 7.6 cores busy on average. |

The wrong guess was that appenders on different tables are independent. The likely cause, not confirmed, is that each flush commits and commits are serialized.
