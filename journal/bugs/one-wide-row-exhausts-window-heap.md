# One wide row made a window exhaust the heap

Found by a model that tested the system independently. `ntile` over 2 million narrow rows ended two workers if the first row had 300 kB.

**Cause.** `BatchMerger` only ever lowered its batch size, so all later batches had one row. The window keeps a block for each batch, and reserved only the elements of its arrays, not its objects of about 1 kB.

**Fix.** The merge sizes each batch by its current inputs. `Batch.estimateHeapBytes` includes the objects, and windows, spools and exchange queues use it. A window also reserves what a spilled block keeps in memory.

**Related.** `SpoolWriter` had the same omission. `SpilledRuns` did not, because a spill file reserves its index, but its readers reserved packed integers at their encoded size; they now reserve the decoded batch.

**Test.** `HeapAccountingTest`, which compares the live objects of simulated nodes with their reservations throughout a query. `SpoolTest.spillsBatchesOfOneRow` and `SpillFileTest.readerReservesPackedIntegersAtTheirDecodedSize` cover the related cases.
