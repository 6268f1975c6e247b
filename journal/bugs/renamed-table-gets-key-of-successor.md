# A renamed table's snapshot got its successor's key

**Found by.** A model that tested the fix for vended keys independently.

**Symptom.** After a blue-green rename, a REPEATABLE READ transaction's files were requested with the new table's key, and failed with
58030.

**Cause.** The credential scope was derived from the table's name.

**Fix.** The scope is derived from the schema and the table's UUID and location. The last keys of a table that has left its catalog are kept
for an hour, for its open snapshots.

**Cost.** The keys of a table that has left stay in memory for an hour.

**Test.** `regression/errors/renamed_table_gets_key_of_successor.py`
