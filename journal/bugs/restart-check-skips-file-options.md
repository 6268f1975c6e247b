# A restart does not check JVM options that name files

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With `--java-options=-Xlog:gc:file=...` in a deleted directory, or an `@file` with an option that the JVM rejects, `cluster restart` stops the node, and fails with the error of its successor.
- **Cause.** The JVM that checks the options omits those that would take a port, a file or the heap of the running node. An `@file` can hold any of them.
- **Status.** Open. Passing `-Xlog` to the check would rotate the running node's log. Checking these options without a JVM needs a second parser of their syntax, which was not written.
- **Test.** `regression/operation/restart_check_skips_jvm_options.py`, an expected failure.
