# A snapshot lacked a published directory but had a later file

- **Found by.** A model that tested the later cluster fixes independently.
- **Symptom.** A writer renamed staged directories into the table and added `_SUCCESS` later. Snapshots had the log file of a batch without the batch.
- **Cause.** A new directory's last change counted as its arrival, which is only an upper bound. The check for that case covered only directories that were created during the previous pass.
- **Fix.** It covers every new directory that existed at the end of that pass.
- **Cost.** A further pass each time such a directory is found.
- **Test.** `regression/wrong_answers/modified_directory_is_deferred.py`.
