# Changes of many tables took quadratic time to publish

- **Found by.** A model that tested the connectors independently.
- **Symptom.** One new file in each of 1,000 tables was visible after over 10 s instead of 3 s, and a cluster with 3,000 tables had not started after two minutes.
- **Cause.** Each table's change built a snapshot of all tables, one at a time, and formatted all their columns for the schema version.
- **Fix.** Changes that wait together share one snapshot, as do removed and expired tables. A table keeps the hash of its columns. The files were then visible after 1.7 s.
- **Cost.** None.
- **Test.** `regression/hangs/many_tables_publish_quadratically.py`. It bounds a delay, so it needs its four cores: with over twice as many busy threads as cores, the delay was 7.4 s. Four times the tables took 5.5 to 6 times the CPU time before the fix, and 2 times after it.
