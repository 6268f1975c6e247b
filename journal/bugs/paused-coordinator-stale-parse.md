# Parse pinned a snapshot from before a pause

Found by a model that tested the system independently. After a pause of 12 s, a REPEATABLE READ transaction that began with a Parse message read the old
snapshot, and a new table gave 42P01.

**Cause.** Each caller had to check `Catalog.isFresh`, and `Coordinator.describeStatement` did not.

**Fix.** Statements reach the catalog only through `FreshCatalog`, which has no method that skips the check.

**Test.** `CatalogPauseTest`.
