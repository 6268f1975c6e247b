# A large Snappy page with a long copy offset was reported as corrupt

- **Found by.** A model that tested the system independently.
- **Symptom.** A page of 5 MB with a copy at an offset of 1 MB failed with XX001. No file from a real writer has shown it.
- **Cause.** Pages above 4 MB are streamed with 64 kB of history, but the format has 32-bit offsets.
- **Fix.** At such a copy the page is read again and decompressed whole, within the query's memory.
- **Test.** `PageValidationTest.readsSnappyCopyFromStartOfLargePage`, `regression/errors/snappy_long_offset_fails.py`.
