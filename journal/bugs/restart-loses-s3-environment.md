# `cluster restart` loses the S3 environment

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** After a rolling restart from a shell without `AWS_*`, all workers were ready and all queries failed with 58030.
- **Cause.** The new process inherits the environment of `restart`.
- **Fix.** For remote storage, `cluster.json` records the names of the storage variables, and `AWS_REGION` as `--s3-region`. `restart` refuses before the stop if one is unset or empty. With the file of an earlier release, the names come from the running process. Storing values was rejected because they are secrets.
- **Cost.** Dropping a variable, even an unused one, needs `cluster stop` and `start`.
- **Limits.** [Wrong values](restart-accepts-wrong-s3-key.md) have their own check. Missing variables are not detected for an earlier release's node that has exited, or for a node with a local `--data` and no `--s3-*` option.
- **Test.** `regression/operation/restart_loses_s3_environment.py`.
