# A cursor survived the rollback of its savepoint

**Found by.** A model that tested the system independently.

**Symptom.** A retried block failed with 42P03, because its first attempt's cursor still existed.

**Cause.** A savepoint recorded only the settings.

**Fix.** It also records how many named objects the session had created, and a rollback closes the later portals.

**Test.** `WireProtocolTest.closesCursorsOfRolledBackSavepoint`.
