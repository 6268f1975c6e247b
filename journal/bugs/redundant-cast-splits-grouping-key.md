# A cast to the same type split a grouping key

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** `SELECT d, d::date ... GROUP BY ROLLUP (d, d::date)` of a date had NULLs where PostgreSQL has values.
- **Cause.** Each key denoted the select item with its own syntax, and equal keys of different items are separate. In PostgreSQL, a key that is no alias or ordinal denotes the first equal item.
- **Fix.** `SelectBinder.separateKeys` gives 0A000 where it would separate such a key from an equal one. Merging them would be wrong where PostgreSQL keeps the cast, as from `varchar` to `text`, which have one type in Sluice.
- **Cost.** Such statements are refused too, although their rows were right.
- **Test.** `logic/grouping_key_matching.test` and `regression/wrong_answers/redundant_cast_splits_grouping_key.py`.
- **Open.** The model that fixed it compared 1,110 statements with two equal items and two spellings of their key with PostgreSQL 18. The new check refuses 84, and 156 have other rows, such as `SELECT k AS a, k AS b ... GROUP BY ROLLUP (k::integer, b)`, which has one key instead of two.
  A fix must find the first equal item by its binding, but items are bound after the keys. It was not tried. `regression/wrong_answers/respelled_grouping_key_is_merged.py` is expected to fail.
