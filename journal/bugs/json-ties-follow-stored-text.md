# Ties followed the stored text of a JSON column

- **Found by.** A model that tested the system independently. The finder's script is `json_ties_follow_stored_text.py`.
- **Symptom.** `ORDER BY kind LIMIT 4` returned the documents 1, 10, 11, 12, and `LIMIT 100` began with 1, 2, 3.
- **Cause.** The binder selected the stored text in order to convert it after the limit, so that text became the tie-breaker.
- **Fix.** A scan of a bound plan returns `jsonb`. `DocumentConversion` places the conversions after the tie-breakers have been chosen. Under a short limit, it converts only the rows of the first ranks.
- **Cost.** Documents that may break a tie are converted. On a million documents of 100 bytes, 4 busy cores, best of 8 runs: the top 50 by a unique key went from 12 to 16 ms, by a key with 100,000 ties from 13 to 69 ms, and `SELECT *` with `row_number() = 1` over 1,000 partitions from 19 to 234 ms. Paths, null tests and selective joins did not get slower.
- **Test.** `regression/wrong_answers/stored_documents_match_postgresql.py`.
