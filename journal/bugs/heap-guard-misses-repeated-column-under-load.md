# A repeated long column ended a busy worker despite the heap guard

- **Found by.** A model that tested the system independently.
- **Symptom.** 300 copies of a column with one value of 1 MB, beside four tenants' aggregations, gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** Inferred from the code: the unreserved copies filled the heap up to the guard's limit, and other attempts then allocated within their reservations.
- **Fix.** `Driver` [reserves the copies first](repeated-long-column-exhausts-worker-heap.md). `HeapGuard` is unchanged, so another unreserved allocation could cause the same race.
- **Cost.** None beyond that fix.
- **Test.** `regression/crashes/heap_guard_misses_repeated_column_under_load.py`.
