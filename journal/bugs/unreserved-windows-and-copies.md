# Six more allocations without a reservation

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Each ended a node of 256 MB.
- **Cause and fix.**

  | Allocation | Trigger | Fix | Script in `regression/crashes` |
  |---|---|---|---|
  | The buffer of a streamed ZSTD page | 32 columns with pages of 16 MB at level 9 | Reserves twice the window and 0.75 MB, instead of 4 MB | `zstd_windows_exhaust_worker_heap.py` |
  | The window of a streamed Brotli page | 80 columns with pages of 8 MB | Reserves the window in the stream's header | `brotli_windows_exhaust_worker_heap.py` |
  | The distinct text tenants of a row group | 2 million tenants | `ValueInterner` reserves both arrays of each growth, also for numeric tenants and for translations to a shared dictionary | `many_text_tenants_exhaust_worker_heap.py` |
  | The dictionary of a `CASE` | 1,000 branches of 1 MB | Reserves each branch before its copy | `case_literals_exhaust_worker_heap.py` |
  | A scan predicate's copy of its operands | 400 columns compared with 1 MB | Pruning omits long operands beyond 4 MB, and a worker reserves the copies while it makes them | `scan_operands_exhaust_coordinator_heap.py` |
  | The binder's copy of a key or name | 500 references to 1 MB | Charges the planning budget | `bound_text_constants_exhaust_coordinator_heap.py` |

- **Failed attempt.** The first fix reserved four ZSTD windows, which is 9 MB for a column with DuckDB's defaults. Its decoder retained 2.5 to 4 MB at that level.
- **Cost.** A scan of pages above 4 MB reserves up to 9 MB for each ZSTD column and 17 MB for each Brotli column, so fewer fit in a pool. A worker of 256 MB read 32 columns with DuckDB's default ZSTD pages of 12 MB at once. It now reads 24, and refuses 32 with 53200. The decoder of a page up to 4 MB, which lives for one call, is not reserved. A worker's copies of operands are not reserved after the scan has started; the heap guard covers them.
- **Test.** The scripts above, each of which failed before the fix, and `ValueInternerTest`.
