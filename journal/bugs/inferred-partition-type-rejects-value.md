# Inferred partition types changed or rejected values

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** `1.9` beside `1.11` read as `1.90`, and `1` merged with `1.0`. A timestamp with nanoseconds gave 42804, where it used to be text.
- **Cause.** The type came from the form of the values, with one scale for all, and was not checked against them.
- **Fix.** Numbers of different scales are `numeric` without a precision, in which each keeps its own. A type is inferred only if it holds all values exactly and merges no two numbers; otherwise the column stays the text of its directory names.
- **Cost.** One such directory makes the whole column text, like any other value that does not fit.
- **Test.** `PartitionTypeTest.infersTypeOfAllValues`, `regression/errors/inferred_partition_type_rejects_value.py`.
