# A quoted alias hid an exact name

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** After the first fix of names, `"Id" = id` in a subquery compared the alias with itself, although all stored names were in lower case. `GROUP BY`, `NATURAL JOIN` and `json_agg(t)` also differed from PostgreSQL and release 0.4.0.
- **Cause.** Capitals that a statement had chosen were matched like those of a Parquet column.
- **Fix.** Such an alias matches without regard to case only if no column, item or table matches at any level, and never in `NATURAL JOIN`.
- **Cost.** An error for these cases was tried first, but refused valid statements. An alias that is spelled like a column of one of the statement's tables counts as that stored name.
- **Test.** `names.test`.
