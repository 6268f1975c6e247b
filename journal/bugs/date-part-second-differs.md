# `date_part` differed from PostgreSQL in its last digits

- **Found by.** A model that tested the core independently.
- **Symptom.** `date_part('second', ...)` of 1.269 s gave 1.269 instead of 1.2690000000000001. The epoch of an interval differed too.
- **Cause.** Sluice rounded the exact value once. PostgreSQL adds terms that are each rounded to a double.
- **Fix.** `TimeExtraction` adds the same terms for seconds, milliseconds, Julian dates and the epoch of an interval. That adds a remainder and a division for each row, which was not timed.
- **Test.** The last two queries of `logic/functions_time.test`, whose results are from PostgreSQL 15.18.
