# A restart refused a node that needs its Java options for S3

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With an S3 endpoint that only `--java-options=-Djavax.net.ssl.trustStore=...` trusts, `cluster restart`, `roll` and `upgrade` refused a healthy coordinator.
- **Cause.** The [check of S3 keys](restart-accepts-wrong-s3-key.md) ran in a JVM without the node's system properties.
- **Fix.** That JVM gets them, except those that would open a port of the running node.
- **Cost.** None known.
- **Test.** `regression/operation/restart_check_ignores_java_options.py`.
