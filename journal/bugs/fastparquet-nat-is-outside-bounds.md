# A filter missed the NaT of fastparquet's required columns

- **Found by.** A model that tested the changes of storage independently.
- **Symptom.** The column returned 1677-09-21 for NaT, but `created < '2000-01-01'` found no row.
- **Cause.** With `has_nulls='infer'` or `False`, fastparquet stores NaT as the least int64, and leaves it out of the bounds.
- **Fix.** The lower bound of that writer's required timestamps and durations is ignored. They are pruned only by their upper bound; this was not timed. The value stays what the file holds, because the column is declared without NULLs.
- **Test.** `regression/wrong_answers/fastparquet_nat_is_outside_bounds.py`.
