# `security set-user` printed a password that it could not save

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** On a full disk the command failed, but its standard output had a password, which a script could hand out.
- **Cause.** The password was printed before the write, so that one that cannot be printed replaces none.
- **Fix.** The new `users.json` and password file are written and synced first. The password is printed next, and only the renames follow.
- **Cost.** The service user's change needs space for both new files at once.
- **Test.** `regression/operation/set_user_prints_unsaved_password.py`, which fails without the fix.
