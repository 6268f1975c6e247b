# A test prepared a statement before its coordinator had reloaded

- **Found by.** One run of CI on busy cores.
- **Symptom.** `shared_config_reaches_all_nodes` got 0A000 for `TABLE total` for 60 s.
- **Cause.** From the script: it waited for a changed view on one coordinator, and then prepared the statement on the other. If that still had the old view, the statement kept its old result type, and failed from then on, as it should.
- **Fix.** The script first waits for the view with an unprepared statement. Its assertions are the same, and the product is unchanged.
- **Cost.** None.
