# A complete file with a temporary name was skipped in silence

Found by a model that tested the system independently. An export's last part, `2.part`, was missing from results.

**Cause.** The name alone decides, because a complete `.bak` file must not double rows. Only `system.tables` and the log showed the file.

**Fix.** The rule stays. If such a file has a Parquet trailer, and the first listing finds it or it stays unchanged for 2 s, each query of the table gets a
warning.

**Test.** `DirectoryTableTest.warnsOfCompleteFileThatKeepsTemporaryName` and `regression/wrong_answers/temporary_name_skipped.py`.
