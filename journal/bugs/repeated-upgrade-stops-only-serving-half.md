# Repeating an interrupted upgrade stopped the only half that served

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** No coordinator was ready for seconds.
- **Cause.** The command always began with the first half, and restarted every node.
- **Fix.** A repetition begins with the second half if only the first one serves. Skipping the nodes whose command line was already the new one failed, because the environment can also change what a node runs. An upgrade that fails while it divides the units now deletes its `upgrade-half` files.
- **Cost.** A repetition restarts all nodes.
- **Test.** `regression/operation/repeated_upgrade_stops_only_serving_half.py`.
