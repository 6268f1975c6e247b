# The catalog's tables silently omitted tables without memory

- **Found by.** A model that tested the [limit on tables](many-local-tables-exhaust-coordinator-heap.md) independently.
- **Symptom.** With 6,000 tables at 256 MB, `pg_tables` omitted 1,482 without an error, and `to_regclass` was NULL for them.
- **Cause.** Only the resolution of a name in `FROM` knew that tables were left out.
- **Fix.** Everything that lists tables or their OIDs then fails with 53200. `system.tables` still has only the tracked ones.
- **Cost.** Clients cannot browse such a catalog. The limit itself stays: at 256 MB, almost half of 4,400 tables of 12 columns now give 53200, although all were readable before it.
- **Test.** `regression/crashes/many_local_tables_exhaust_coordinator_heap.py`.
