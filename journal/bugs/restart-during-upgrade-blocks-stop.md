# A restart in a half-upgraded cluster blocked other commands

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** After an interrupted `cluster upgrade`, `cluster restart` of a coordinator failed after 300 s, although the node answered queries. `cluster stop`, the repeated upgrade and its rollback waited for its lock.
- **Cause.** The command waited until every running worker had joined, also those of the other protocol version, and ignored a waiting stop.
- **Fix.** During an upgrade one worker suffices. A waiting `cluster stop` ends the wait for workers.
- **Cost.** During an upgrade the command can return before the other workers of the coordinator's half have joined.
- **Test.** `regression/operation/restart_during_upgrade_blocks_stop.py`, which fails without the fix.
