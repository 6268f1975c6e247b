# Two declared types are ignored

- **Found by.** A model that compared the journal's remaining differences with PostgreSQL 18.
- **Symptom.** `$1 = 'a '` is false for the `bpchar` parameter `'a'`. `USING` of an integer 7 with a lateral `VALUES (amount::numeric)` gives 7 for 7.00.
- **Cause.** The parameter [is text](bug-bpchar-parameter-keeps-padding.md). Only a select item [takes its precision from its syntax](bug-merged-column-has-other-scale.md).
- **Open.** No fix was tried.
- **Test.** `regression/wrong_answers/declared_type_is_ignored.py`, which is expected to fail.
