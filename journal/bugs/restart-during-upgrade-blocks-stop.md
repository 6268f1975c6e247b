# A restart in a half-upgraded cluster blocked other commands

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** After an interrupted `cluster upgrade`, `cluster restart` of a coordinator failed after 300 s, although the node answered queries. `cluster stop`, the repeated upgrade and its rollback waited for its lock.
- **Cause.** The command waited until every running worker had joined, also those of the other protocol version, and ignored a waiting stop.
- **Fix.** During an upgrade the command waits for no worker. A first version waited for one, which a model that tested it defeated by killing the worker of that half. A waiting `cluster stop` ends the wait for workers.
- **Cost.** During an upgrade the command can return before the workers of the coordinator's half have joined.
- **Test.** `regression/operation/restart_during_upgrade_blocks_stop.py`, which fails without the fix, and `restart_during_upgrade_waits_for_other_version.py`, which fails with the first version. No test in CI covers the waiting stop.
