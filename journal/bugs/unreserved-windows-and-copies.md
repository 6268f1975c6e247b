# Six more allocations without a reservation

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Each ended a node of 256 MB.
- **Cause and fix.**

  | Allocation | Trigger | Fix | Script in `regression/crashes` |
  |---|---|---|---|
  | The buffer of a streamed ZSTD page | 32 text columns from DuckDB | Reserves four windows, at most 8 MB, and 1 MB, instead of 4 MB | `zstd_windows_exhaust_worker_heap.py` |
  | The window of a streamed Brotli page | 80 columns with pages of 8 MB | Reserves the window in the stream's header | `brotli_windows_exhaust_worker_heap.py` |
  | The distinct text tenants of a row group | 2 million tenants | Reserves both arrays of each growth | `many_text_tenants_exhaust_worker_heap.py` |
  | The dictionary of a `CASE` | 1,000 branches of 1 MB | Reserves each branch before its copy | `case_literals_exhaust_worker_heap.py` |
  | A scan predicate's copy of its operands | 400 columns compared with 1 MB | Pruning omits long operands beyond 4 MB, and a worker reserves the copies while it makes them | `scan_operands_exhaust_coordinator_heap.py` |
  | The binder's copy of a key or name | 500 references to 1 MB | Charges the planning budget | `bound_text_constants_exhaust_coordinator_heap.py` |

- **Cost.** A scan of pages above 4 MB reserves up to 9 MB for each ZSTD column and 17 MB for each Brotli column, so fewer fit in a pool. A worker's copies of operands are not reserved after the scan has started; the heap guard covers them.
- **Test.** The scripts above. Their finder saw each fail before the fix.
