# An upgrade stopped one half after a crash in the other

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** The second half's only worker died while the units were divided. The command stopped the first half, no coordinator was ready for 5 s, and it exited with 0.
- **Cause.** It checked all nodes only before the division, which can take long.
- **Fix.** It checks them again before its first restart.
- **Cost.** One more request to each node. A crash after that check still leaves no half until the first one is ready.
- **Test.** `regression/operation/crash_during_division_stops_no_node.py`.
