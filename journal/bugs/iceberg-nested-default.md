# An Iceberg default of a struct or list gave an obscure read error

- **Found by.** A model that tested the system independently.
- **Symptom.** The table failed with 58030 and "Cannot create expression literal".
- **Cause.** Iceberg-core cannot parse, or write, a schema with such a default or an explicit null.
- **Fix.** The table fails with 0A000, which names the feature. Reading it would take a parser of our own, also for the replies of a REST catalog.
- **Test.** `IcebergTableTest.refusesDefaultValueOfListByName`.
