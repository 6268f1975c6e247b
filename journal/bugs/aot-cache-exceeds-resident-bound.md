# With the AOT cache, a small node exceeds its resident bound

- **Found by.** A model that tested faults and the operator's tools independently.
- **Symptom.** A node of 128 MB peaks at 352 to 373 MB against 340.8 MB, and at 320 to 328 MB without the cache.
- **Cause.** Most of the 98 MB cache becomes resident, and the bound has no room for it.
- **Fix.** Open. `-XX:ArchiveRelocationMode=0` did not help: the peak was 359 MB, of which 258 MB were anonymous. Leaving the cache out below 512 MB, or subtracting it from the heap, is untried.
- **Cost.** None yet.
- **Test.** `regression/operation/aot_cache_exceeds_resident_bound.py` is expected to fail.
