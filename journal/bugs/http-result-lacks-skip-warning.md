# HTTP results lost the warning about skipped files

- **Found by.** A model that tested the later cluster fixes independently.
- **Symptom.** The `end` line had no `warning` although a complete file was skipped for its temporary name. No release had this warning.
- **Cause.** The change that gave refused queries the status 429 dropped the statement's context from the call, and only the PostgreSQL protocol had a test.
- **Fix.** The context is passed again.
- **Cost.** None.
- **Test.** `regression/wrong_answers/http_result_lacks_skip_warning.py`.
