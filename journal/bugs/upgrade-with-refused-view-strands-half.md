# An upgrade found a refused view only after it had moved half of the workers

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With a view that 0.4.0 accepts and 0.5.0 does not, `cluster upgrade` failed at the first coordinator. Half of the workers then had a protocol version that no coordinator spoke.
- **Cause.** Only JVM options were checked for all nodes beforehand. Views are checked by coordinators, whose turn follows that of the workers.
- **Fix.** One node of each role passes all checks of a restart before the first one stops.
- **Cost.** Two or three further short JVMs for each role.
- **Test.** `regression/operation/upgrade_with_refused_view_strands_half.py`, which fails without the fix. Its view is invalid in both releases; the finder's script used 0.4.0.
