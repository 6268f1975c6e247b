# Nested arrays failed in the binary format

**Found by.** A model that tested the system independently.

**Symptom.** asyncpg could not select a `list<list<int>>` column, and pgjdbc failed at the sixth execution.

**Cause.** The binary encoder refused every nested array.

**Fix.** A rectangular value is sent as an array of several dimensions. The format has one length for each dimension, so a value with NULL,
empty or unequal sub-arrays still gives 0A000, with a message that names `to_json`.

**Test.** `ResultEncoderTest.encodesNestedArraysWithSeveralDimensions`.
