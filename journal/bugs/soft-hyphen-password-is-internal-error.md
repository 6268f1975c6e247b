# A password of only U+00AD gave HTTP status 500

- **Found by.** A model that tested the system independently.
- **Symptom.** Such a login gave XX000, and `set-user` failed with an exception.
- **Cause.** SASLprep maps the character to nothing, and the library throws for an empty result.
- **Fix.** As in libpq, such a password is used unchanged.
- **Test.** `SecurityTest.acceptsPasswordThatNormalizationRemoves`. `regression/operation/server_key_types_are_accepted.py` logs in with it through libpq.
