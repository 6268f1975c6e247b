# An upgrade gave a large coordinator the serial collector

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With `--profile small`, it lost ZGC.
- **Cause.** The upgrade derived the JVM options without regard to the role.
- **Fix.** The start and the upgrade share `ClusterOptions.chooseProfile`.
- **Cost.** None.
- **Test.** `regression/operation/upgrade_gives_coordinators_small_profile.py`.
