# The spill limit stayed 0 after a start on a full disk

**Found by.** A model that tested the operator's tools independently.

**Symptom.** Queries failed with 53100 until the next restart, although the disk was empty again.

**Cause.** The default limit, half of the free space, was computed once.

**Fix.** It is computed again whenever it is reached, from the free space and the spill files. The disk tier's default size is still chosen
at the start; that costs only speed.

**Test.** `SpillSpaceTest`.
