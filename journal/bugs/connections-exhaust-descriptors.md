# Connections took all file descriptors

**Found by.** A model that tested the operator's tools independently.

**Symptom.** With a limit of 1,024 descriptors, 1,100 connections made queries fail with 58030, and the removal of a user was never loaded.

**Cause.** The limit on connections ignored the one on open files, and a failed reload was not repeated.

**Fix.** Connections leave half of the descriptors, at most 8,192, to the node, which logs a warning if that lowers `--max-connections`.
Reloads are retried.

**Test.** `ClientLimitsTest` and `FileReloaderTest.retriesFailedLoadOfUnchangedFile`.
