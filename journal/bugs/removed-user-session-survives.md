# A removed user's session survived if the name was reused

**Found by.** A model that tested the system independently.

**Symptom.** After `remove-user` and `set-user` with the same name, a session that was opened with the old password kept reading rows.

**Cause.** A session compared only its name and tenant with the current file.

**Fix.** A session holds the account with which it authenticated, and is valid while every loaded version of the file has had that tenant
and verifier. A new password therefore ends sessions too. `set-user` keeps the verifier of an unchanged user, so repeated provisioning ends
none.

**Test.** `SecurityTest.endsSessionsOfUserWhoIsRemovedAndAddedAgain`.
