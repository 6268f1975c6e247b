# NATURAL JOIN became a cross join

- **Found by.** A model that tested the SQL layer independently. The finder's script is `natural_join_ignores_mixed_case_column.py`.
- **Symptom.** `(SELECT id FROM orders) o NATURAL JOIN banned` returned all 12 pairs if the Parquet columns were named `Id`.
- **Cause.** The common names were compared exactly, unlike those of `USING`.
- **Fix.** Names without an exact counterpart are paired without regard to case. A pairing that is not unique is error `42702`.
- **Cost.** A pairing that is not unique is now an error.
- **Test.** `names.test`, which `MixedCaseNamesTest` also runs on stored names in mixed case.
