# The procedure for replacing certificates lost the service user's password

- **Found by.** A model that tested the system independently.
- **Symptom.** After it, the manual's `sluice query` and `psql` commands gave 28P01.
- **Cause.** It copied `users.json` but kept the new directory's `sluice.password`.
- **Fix.** The procedure copies both.
- **Test.** `regression/operation/certificate_replacement_breaks_password.py` follows the manual.
