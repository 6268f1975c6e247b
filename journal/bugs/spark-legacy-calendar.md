# Dates in Spark's legacy calendar were shifted

- **Found by.** A model that tested the system independently.
- **Symptom.** 0001-01-01 was read as 0001-12-30 BC.
- **Cause.** The footer entries that declare the Julian calendar were ignored.
- **Fix.** `WriterConventions` reads the entries of Spark, including the versions that predate them, and of Hive. A value that differs between the calendars fails with 0A000: a date before 1582-10-15, or a timestamp before 1900 unless the writer's zone is UTC. Rebasing timestamps would need the writer's zone rules.
- **Cost.** One comparison for each value of such a column.
- **Test.** `FooterParserTest.refusesOnlyValuesThatLegacyCalendarShifts`. The files have Spark's footer entries, but DuckDB writes them.
