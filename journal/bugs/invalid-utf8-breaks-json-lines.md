# Invalid UTF-8 broke a JSON response

**Found by.** A model that tested the system independently.

**Symptom.** A Parquet string with Latin-1 bytes gave a batch line that was not JSON, and then a valid end marker.

**Cause.** Nothing validated strings.

**Fix.** The JSON encoder fails with 22021 and quotes the value. The error does not name the file: the reader still does not validate, so
other columns and queries of such a file keep working, and the PostgreSQL protocol returns the stored bytes. The cost is one more pass over
each string; it was not measured.

**Test.** `ResultEncoderTest.refusesInvalidUtf8InJson`.
