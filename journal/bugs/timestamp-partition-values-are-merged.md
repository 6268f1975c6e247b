# Two spellings of an instant became one partition value

- **Found by.** A model that looked for wrong answers independently.
- **Symptom.** The directories `batch=2024-01-01` and `batch=2024-01-01 00:00:00` formed one group, although a type that merges values must give way to text.
- **Cause.** `HivePartitions` looked for equal values only among numbers.
- **Fix.** It does so for every inferred type. A column that files also store keeps its type.
- **Cost.** Such a column is now text, and compares as text. Each value is parsed once more when the schema is merged; the time was not measured.
- **Test.** Two cases of `PartitionTypeTest.infersTypeOfAllValues`, which fail without the fix.
