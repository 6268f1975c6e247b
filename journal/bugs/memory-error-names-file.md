# A refusal for memory showed another tenant's path

- **Found by.** A model that tested the connectors independently.
- **Symptom.** A session of one tenant got 53200 with the location of another tenant's file, whose footer did not fit.
- **Cause.** `LocationRedactor` had a list of the SQLSTATEs that quote locations, and 53200 was not on it.
- **Fix.** The list is gone, so every error to such a session is redacted.
- **Cost.** A user's own quoted text is hidden too if it looks like a location and follows a word such as `file`.
- **Test.** `regression/lost_changes/memory_error_names_file.py`.
