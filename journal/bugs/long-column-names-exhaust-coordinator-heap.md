# A long name in many columns ended the coordinator

- **Found by.** A model that sent about 100 statements designed to expand during planning.
- **Symptom.** 1,600 stars over a column with an alias of 3 MB ended a coordinator of 256 MB on a network thread.
- **Cause.** The plan shares the name, so planning charged it once. The row description copies it for each column.
- **Fix.** The binder refuses a result whose names have over 524,288 characters together, with 54000. That covers every protocol and format. Truncating names to 63 bytes, as PostgreSQL does, would merge distinct Parquet columns.
- **Cost.** A result of 1,664 columns needs aliases if its names average over 315 characters.
- **Test.** `regression/crashes/long_column_names_exhaust_coordinator_heap.py`.
