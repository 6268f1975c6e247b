# Four results differed from PostgreSQL without an error

**Found by** a model that tested the system independently.

**Symptom.** `pg_typeof` of a `varchar` was `text`, Windhoek's abbreviation in 1990 was WAT, `ARRAY[[1, 2], [3]]` was accepted, and so was `to_date('2020 20',
'YYYY YY')`.

**Cause.** `varchar` is an alias of `text`. Joda-Time misnames that period. The constructor checked no dimensions. A short year was completed before it was
compared.

**Fix.** `pg_typeof` of a string after a cast to `varchar` is 0A000. WAT at UTC+2 is CAT. The constructor raises 2202E, and decodes its subarrays for that; the
cost was not measured. Text input and `array_agg` [followed later](ragged-array-is-accepted.md). The year is compared as written.

**Test.** `logic/functions_postgresql_details.test` and `logic/differences.test`.
