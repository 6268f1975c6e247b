# The documented rollback to 0.3.0 did not exist

- **Found by.** A model that tested the operator's tools independently. The finder's script is `previous_release_cannot_roll_back.py`.
- **Symptom.** That release has no `cluster upgrade`.
- **Cause.** The manual described the command of any previous release.
- **Fix.** It gives the steps back to 0.3.0.
- **Cost.** They take an outage.
- **Test.** The steps were run on four nodes of commit 0d8e8795, with the same answer before the upgrade, after it and after the rollback. CI has no build of that release.
