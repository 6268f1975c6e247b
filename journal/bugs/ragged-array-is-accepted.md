# `array_agg` accepted ragged arrays

- **Found by.** A model that compared the functions with PostgreSQL's.
- **Symptom.** Subarrays of unequal lengths, and NULL or empty ones, gave a value where PostgreSQL gives an error. So did `ARRAY(subquery)`, `||` and an untyped literal.
- **Cause.** Nested arrays are lists of lists, as in Parquet, and only the `ARRAY[...]` constructor checked their dimensions.
- **Fix.** All of these compare `ArrayCodec.listDimensions`, and raise PostgreSQL's SQLSTATEs. A correlated `array_agg` of arrays collects only the groups of its outer rows. A table's list of lists may still be ragged. The binary format has one length for each dimension and cannot hold such a value, so that stays error 0A000, which names `to_json`.
- **Cost.** `array_agg` over a list column now needs lists of one length; `json_agg` takes any. The time was not measured.
- **Test.** `logic/functions_arrays.test` and `regression/wrong_answers/ragged_array_is_accepted.py`.
