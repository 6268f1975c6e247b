# A stored column of NULLs made a partition column text

- **Found by.** It was a recorded lead.
- **Symptom.** Beside `part=9/` and `part=10/`, one file with only NULLs in a string column `part`, or in one of Parquet's null type, made the column text. It sorted as 10, 9, without an error.
- **Cause.** Partition values only widened a stored column, and text holds them all. The rule that a column of NULLs fits any type applied only among files.
- **Fix.** If no file stores a value of the column, the partition values decide its type. A declared type that [preserves their text](null-column-merges-partition-values.md), such as boolean, still precedes text. Where statistics do not show whether a file has only NULLs, the coordinator reads that chunk, as for [a conflict](null-only-column-conflicts.md).
- **Cost.** Such a table's footers are read once more, if the result could change the type. A file without rows no longer keeps numeric partition values text.
- **Tests.** `PartitionTypeTest.ignoresTypeOfColumnOfNulls`, `regression/wrong_answers/null_column_makes_partition_text.py`.
