# A restart refused a node whose trust store is named in an argument file

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With `--java-options=@jvm.args`, `cluster restart` refused a healthy coordinator of an S3 endpoint with a private certificate.
- **Cause.** The [earlier fix](restart-check-ignores-java-options.md) passed only the system properties of the command line to the check.
- **Fix.** The command also reads those in argument files. A first version used picocli's parser, which ends an argument at a quote. A model that tested it showed that `-Dhttp.nonProxyHosts="..."` became empty, and that a healthy node was refused. `ArgumentFile` follows the launcher's syntax instead. It also reads a `-XX:VMOptionsFile`, which that model found to be ignored, and which has no comments or escapes. Another model found passwords from these files on the check's command line, so the check now gets its properties in a private file.
- **Cost.** One read of each file, and a temporary file in the node's directory, which a killed command leaves behind.
- **Test.** The later cases of `regression/operation/restart_check_ignores_java_options.py`, which fail without the fix. `ArgumentFileTest` compares the parser with the launcher, and `check_exposes_argument_file.py` watches the command lines.
