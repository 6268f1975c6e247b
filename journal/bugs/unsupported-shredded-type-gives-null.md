# A VARIANT with an unsupported shredded type gave null

- **Found by.** A model that tested the system independently.
- **Symptom.** A `typed_value` of unsigned integers or of fixed-length bytes was accepted, although the specification has no such type.
- **Cause.** The types of shredded leaves were not checked.
- **Fix.** Reading such a column fails with 0A000. INT96, which Spark 4.0 may write, is accepted as a timestamp with time zone.
- **Cost.** None for valid files.
- **Test.** `regression/wrong_answers/variant_layouts_are_recognized.py`.
