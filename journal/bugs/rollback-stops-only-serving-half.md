# The rollback to 0.4.0 can stop the only half that serves

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** An upgrade was interrupted while the second coordinator drained. The `cluster upgrade` of 0.4.0 then failed a pool's queries with 57P03, and for a time no coordinator accepted logins.
- **Cause.** That release's command always begins with the first half. The [fix](repeated-upgrade-stops-only-serving-half.md) is only in this release's command.
- **Status.** Open, because 0.4.0 cannot change. Finishing the upgrade before the rollback avoids it, as the finder's control run showed, and the manual has that step.
- **Test.** None in CI, which does not build 0.4.0.
