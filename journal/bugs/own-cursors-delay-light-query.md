# A light query waited behind its tenant's idle cursors and one heavy query

- **Found by.** A model that reviewed the earlier fixes, as a wait of 26 s without a script.
- **Symptom.** In the simulator, a count waited 2 s, until a heavy query had left the headroom. The wait of 26 s was not reproduced.
- **Cause.** The rule that a tenant with many idle cursors runs one further attempt also applied to the headroom, where no attempt can become idle.
- **Fix.** It applies only outside the headroom.
- **Cost.** None is known.
- **Test.** `AdmissionTest.runsSeveralShortQueriesOfATenantBesideItsIdleCursors`.
