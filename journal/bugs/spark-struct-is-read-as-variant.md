# A struct of Spark was read as a VARIANT

- **Found by.** A model that tested the system independently. The finder's script is `spark_struct_is_read_as_variant.py`.
- **Symptom.** With a text column named `variant` in the file, a struct of `value` and `metadata` was `jsonb`, and a filter on it counted 0 rows instead of 2. A shredded object with these two fields matched as well.
- **Cause.** The whole of Spark's schema entry was searched for `:"variant"`.
- **Fix.** `SchemaParser` follows that entry to each group's own type, and looks for no VARIANT inside another.
- **Cost.** The entry is parsed if it contains the word.
- **Test.** `regression/wrong_answers/variant_layouts_are_recognized.py`.
