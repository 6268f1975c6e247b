# A range join failed instead of spilling

- **Found by.** A model that tested the system independently.
- **Symptom.** A `BETWEEN` join of 2 million rows gave 53200 on an idle worker of 128 MB.
- **Cause.** A table reserves its future index with each row, and builds it when it can no longer spill. It reserved 24 bytes, and the index of two bounds takes 62.
- **Fix.** The reservation follows the number of bounds.
- **Cost.** Such joins spill earlier.
- **Test.** `regression/errors/range_join_does_not_spill.py`.
