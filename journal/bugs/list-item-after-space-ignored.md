# A list item after a space was ignored

- **Found by.** A model that tested the system independently.
- **Symptom.** With `tenant-concurrency = 1=4, 2=3`, tenant 2 had no limit. `--tenant-weight '*=3'` was ignored too.
- **Cause.** Lists were split at commas without trimming. Only the file of tenant limits refused a weight for `*`.
- **Fix.** All lists share one separator that includes the spaces, and the option refuses `*` as the file does.
- **Cost.** None.
- **Test.** `CommandLineTest.namesKeyAndValueOfInvalidOption`.
