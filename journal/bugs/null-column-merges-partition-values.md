# A stored column of NULLs merged partition values

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** One file with only NULLs in a double column `version` made `version=1.1/` and `version=1.10/` one group, and likewise `007` and `7`. Without that column they are text.
- **Cause.** [An earlier fix](null-column-makes-partition-text.md) let a declared type precede text if it could parse the values.
- **Fix.** It precedes text only if it is boolean, time or UUID, and a cast to it and back to text leaves each value unchanged. So no value changes, and no two merge.
- **Failed attempt.** The cast alone still merged `1.1` and `1.10` as JSON, `0` and `-0`, and `1 mon` and `30 days`, as another independent model found.
- **Cost.** Beside a column of NULLs, other spellings, such as `True` for a boolean, are text, as they are without that column.
- **Tests.** `PartitionTypeTest.ignoresTypeOfColumnOfNulls`, `regression/wrong_answers/null_column_merges_partition_values.py`, and `null_column_still_merges_partition_values.py` beside it.
