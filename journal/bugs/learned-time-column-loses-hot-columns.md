# A rolling restart loses the hot columns of a table with a learned time column

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** After a rolling restart of two coordinators without queries, a restarted worker skipped its warm-up. It was ready after 4 s instead of 13 s.
- **Cause.** A [forwarded report](rolling-restart-skips-later-warm-ups.md) names the table by the id of its definition, which includes the time column. A restarted coordinator has the default time column, so it dropped the report.
- **Fix.** Workers also forward each report with the id for the default time column. The protocol is unchanged. Reports of cache misses still name one definition, so that they do not make workers load the table in a second order.
- **Cost.** While coordinators differ in a table's time column, workers can preload its hot columns in both orders, into free memory and the disk tier. That was not measured. The learned time column itself is still forgotten, so the warm-up loads the default order.
- **Test.** `CacheAgentTest.forwardsHotColumnsForTheDefaultTimeColumnToo`.
