# A dropped column made workers reload divided tenants

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** After a column before the shard key was dropped, workers read 108 to 123 MB from a table of 27.5 MB.
- **Cause.** The identity of a shard's rows included the key's position. With that fixed, 25 MB were still read: the placement map named the key by the table's definition, so workers took the new schema for undivided until the next map.
- **Fix.** Both name the key by its identity, and the map names the table by its row order.
- **Cost.** The stored placement map has a new format, which first made a node discard the map of an earlier release; `UpgradeTest.readsPlacementMap` caught that. Such a map now keeps its units and owners, and its shard keys are derived again.
- **Test.** `regression/operation/dropped_column_reloads_divided_tenants.py`.
