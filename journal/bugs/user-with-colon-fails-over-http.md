# A user whose name has a colon could not use HTTP

- **Found by.** A model that tested the system independently.
- **Symptom.** `set-user acme:eu` succeeded and the PostgreSQL port accepted the user, but HTTP, the console and `sluice query` gave 28P01.
- **Cause.** Basic credentials were split at their first colon.
- **Fix.** Each user whose name and a colon start the credentials is tried. The error names only the part before the first colon, so it reveals no user.
- **Test.** `SecurityTest.authenticatesUserWithColonOverHttp`.
