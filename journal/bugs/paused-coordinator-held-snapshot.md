# A snapshot from before a pause was held as current

Found by a model that tested the system independently. A query just after a coordinator's pause of 6 s missed a file that had arrived at its start.

**Cause.** `PublishedCatalog` stamped the old snapshot as current while the refresh after the pause was running, and then held the new one back for up to 1 s.

**Fix.** A snapshot counts as current only while its source is fresh. The first snapshot after a pause is therefore published before workers have loaded its
files.

**Test.** `PublishedCatalogTest.neverHoldsSuccessorOfSnapshotFromBeforePause`.
