# A roll beside an upgrade put workers back on the previous release

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** The cluster lost those workers.
- **Cause.** The roll read the definitions once, and wrote them back in each step.
- **Fix.** Both commands hold `maintenance.lock` from before they read the definitions until their end.
- **Cost.** One waits for the other.
- **Test.** `regression/operation/roll_reverts_concurrent_upgrade.py`.
