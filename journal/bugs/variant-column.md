# A VARIANT column was read as its physical struct

- **Found by.** A model that tested the system independently.
- **Symptom.** `payload->>'kind'` was NULL in each row, so a condition on it counted 0 rows instead of 50.
- **Cause.** `SchemaParser` took every group that is no list or map as a struct.
- **Fix.** Each leaf below a VARIANT group carries the name of the unsupported feature. Reading it fails with 0A000, and its statistics are ignored. Spark 4.0's unannotated form is recognized by its fields and Spark's schema entry.
- **Cost.** None for other columns.
- **Test.** `FooterParserTest.refusesVariantColumn` and `refusesUnannotatedVariantOfSpark`.
