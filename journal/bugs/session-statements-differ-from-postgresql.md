# Session statements differed from PostgreSQL

**Found by.** A model that tested the system independently.

**Symptom.** `SET TIME ZONE 'IST'` silently meant UTC+2. `COMMIT AND CHAIN` and `SET TIME ZONE INTERVAL` were syntax errors. `SHOW ALL`
failed after a rollback of the tenant.

**Cause.** The setting accepted the abbreviations that are valid in values. The grammar lacked both forms. `SHOW ALL` looked up an internal
key.

**Fix.** Abbreviations that are no zone names give 22023, both forms give 0A000, `AND NO CHAIN` works, and the internal key is not listed.

**Test.** `WireProtocolTest`: `refusesTimeZoneAbbreviations`, `namesUnsupportedSessionStatements` and
`showsAllSettingsAfterRollbackOfTenant`.
