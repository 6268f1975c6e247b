# Small files of a REST catalog's table were never cached

Found by a model that tested the system independently. Each query read all files again.

**Cause.** Such a table's location is only its name. Asking whether that is remote threw 0A000, which a scan took for unreadable data.

**Fix.** Any location that is not a local path counts as remote.

**Test.** `IcebergTableTest.refreshesTablesOfRestCatalogIndependently`.
