# An upgrade stopped workers for a JVM that could not start

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Half of the workers stayed down with "Multiple garbage collectors selected".
- **Cause.** No check used the JVM options.
- **Fix.** Before any node stops, `java -version` runs with each set of options. Those that name a port or a file of the running node are left out.
- **Cost.** One JVM start for each check. Errors in the omitted options are not found.
- **Test.** `regression/operation/upgrade_strands_workers_with_g1_option.py`.
