# A reused state used the JDK's time zone rules

- **Found by.** A model that tested the system independently.
- **Symptom.** With a `timestamp` time column and a sliding `timestamptz` bound, counts in America/Vancouver in December 2026 were wrong by up to an hour of rows. They were right without reuse.
- **Cause.** A state's key has only the side of the bound on which its span lies. `TimeConditions` took the bound's offsets from the JDK's database, and the cast from the release's newer one. A span that contained the bound could then count as lying on one side.
- **Fix.** Both use `ZoneConverter`. No other code outside the time zone classes reads a zone's rules.
- **Cost.** None.
- **Test.** `regression/wrong_answers/reused_state_uses_jdk_zone_rules.py`. It shows the bug only on a JDK whose database is older than 2026b.
