# An outdated list of tables let a name reach a later schema

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** With `search_path = sales, public`, `events` returned the rows of `public.events` long after `sales.events` had been created, and `sales.events` gave 42P01. That lasted while the schema's listing failed, or the new table's first refresh ran.
- **Cause.** Only snapshots expired. The absence of a table did not, either in a list of tables or in a tracker without a snapshot.
- **Fix.** Both expire by the rule for snapshots, in `RefreshTiming`. A name that has no exact match in an expired list fails with 72000. A new table's absence is as old as the last listing that lacked it.
- **Cost.** While a list is expired, names also fail that the schema does not have, or has in another case. A table whose first refresh takes longer than `--max-staleness` gives 72000 instead of 42P01.
- **Tests.** `regression/wrong_answers/stale_table_list_falls_through_search_path.py`, `RefreshingCatalogTest.expiresListOfTablesUntilListingSucceeds` and `TableTrackerTest.expiresStateWithoutSnapshot`.
