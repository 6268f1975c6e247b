# A binary bigint of four bytes was read as unsigned

**Found by.** A model that tested the system independently.

**Symptom.** The four-byte encoding of -1, declared as `bigint`, gave 4294967295.

**Cause.** `oid` is a `bigint` in the engine, and the decoder told them apart by the length of the value.

**Fix.** The declared type decides the width, for array elements too. Any other length is 22P03.

**Test.** `WireProtocolTest.readsBinaryIntegersOnlyAtTheirDeclaredWidth`.
