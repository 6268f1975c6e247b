# `sluice query` could query another cluster

**Found by.** A model that tested the system independently, while reading the code.

**Symptom.** If the cluster in `--state-directory` was down, the statement went to whatever listened on 127.0.0.1:8080. A cluster on another
address was also looked for on 127.0.0.1.

**Cause.** The default port was used whenever no running coordinator was found, and the coordinator's address was ignored.

**Fix.** The command fails if the directory defines a cluster, or was chosen by the user and is not a single node's, and no coordinator runs
there. It uses the coordinator's address. With no such directory the default remains 8080, for `sluice node`.

**Test.** `CommandLineTest.queriesNoOtherServerIfSelectedClusterIsStopped`.
