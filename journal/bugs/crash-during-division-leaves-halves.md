# A crash during an upgrade's division left its halves

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** The command failed without a restart, but `upgrade-half` stayed in place of the failure domains.
- **Cause.** The [cleanup](refused-upgrade-disables-failure-domains.md) took any change of the process ids for a restart of its own.
- **Fix.** Every failure of the division deletes the files.
- **Cost.** None.
- **Test.** `regression/operation/crash_during_division_stops_no_node.py`.
