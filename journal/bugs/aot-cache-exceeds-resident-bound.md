# With the AOT cache, a small node exceeded its resident bound

- **Found by.** A model that tested faults and the operator's tools independently.
- **Symptom.** A node of 128 MB peaked at 352 to 373 MB against 340.8 MB, and one of 256 MB at 499 MB against 481.6 MB.
- **Cause.** Nearly all of the 98 MB cache became resident, with the classes that a node never uses. A node relocated it, and loaded every linked class at its start.
- **Fix.** No node relocates the cache, which has no linked classes, and only the library classes that the training run loads. A node of the standard profile under 256 MB does not map it. Single runs of the test, with the [limits on native memory](small-worker-exceeds-resident-bound.md):

  | Node | Cache | Peak | Bound |
  |---|---|---|---|
  | 128 MB | Not relocated or linked | 340 MB | 340.8 MB |
  | 128 MB | **Not mapped** | 302 MB | 340.8 MB |
  | 256 MB | Not relocated or linked | 419 MB | 481.6 MB |
  | 96 MB, small profile | Not relocated or linked | 315 MB | 305.6 MB |
  | 96 MB, small profile | **Also without all of Parquet's classes** | 293 MB | 305.6 MB |

  `-XX:ArchiveRelocationMode=0` alone had left the first at 359 MB.
- **Cost.** Standard nodes under 256 MB start as without `aot-cache`, which took [about 1 s longer](../jvm-options.md#start-up). The start with the smaller cache was not timed.
- **Test.** `regression/operation/aot_cache_exceeds_resident_bound.py`.
