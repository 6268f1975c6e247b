# A wide struct in many files ends a coordinator (open)

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** One file with a struct of 1,000 members, beside 2,000 files with one member, ends a starting coordinator of 64 MB with `OutOfMemoryError`.
- **Cause.** From the stack trace: `ParquetSource.openRanges` reserves 192 bytes for each top-level column of a file, but retains a projection for each member.
- **Fix.** None was tried. The reservation would have to count members.
- **Test.** `regression/crashes/wide_struct_exhausts_coordinator_heap.py`, which is expected to fail.
