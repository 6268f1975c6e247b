# A wide struct in many files ended coordinators and workers

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** One file with a struct of 1,000 members ended a coordinator of 64 MB beside 2,000 files with one member, and workers of 1 GB beside 20,000.
- **Cause.** Each open file had a projection for each member of the table's type, and none was counted.
- **Fix.** [Metadata is shared and weighed](../metadata-memory.md).
- **Tests.** `ParquetSourceTest`, and `wide_struct_exhausts_coordinator_heap.py` and `large_metadata_exhausts_heap.py` in `regression/crashes`.
