# An Arrow or Parquet file from COPY lacked its warning

- **Found by.** A model that tested the system independently.
- **Symptom.** The end marker had no `sluice.warning` although the table skipped a complete file. The same query over HTTP had one.
- **Cause.** `FileCopyWriter` passed no warning to the framer.
- **Fix.** It passes the portal's warning, which the session still gets as a notice.
- **Cost.** None.
- **Test.** `regression/wrong_answers/copied_file_lacks_warning.py`.
