# One unreachable schema prevented a coordinator's start

- **Found by.** It was a known issue.
- **Symptom.** While the catalog or the S3 server of one location of `--schemas` was down, no coordinator started, so all other schemas were lost with it.
- **Cause.** The start needed every list of tables. A snapshot could not say that a schema's tables are unknown, and an empty schema would let `search_path` reach another schema's table of the same name.
- **Fix.** A snapshot names the schemas that have never been listed. A name whose search reaches one fails with 72000. The start waits 15 s for them, and fails only if a location rejects the credentials or the namespace. The tables of a first listing also fail with 72000 until their first refresh ends.
- **Rejected.** Telling workers to keep all rows of unknown tables meanwhile. They know no schema of a stored group, so they would also keep the rows of tables that were dropped from other schemas, for as long as the outage lasts.
- **Cost.** Workers delete such a schema's cached rows 30 s after they have joined that coordinator, and load them again later. The coordinator is ready although it lacks a schema, and a mistyped host gives a warning and failing queries instead of a failed start. `pg_class` and `to_regclass` know no table of the schema meanwhile.
- **Test.** `regression/errors/unreachable_schema_prevents_start.py`, which was an expected failure and now also checks names, views, the recovery and a rejection.
