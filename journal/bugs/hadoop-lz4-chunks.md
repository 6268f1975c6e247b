# Hadoop's LZ4 blocks of several chunks were reported as corrupt

- **Found by.** A model that tested the system independently.
- **Symptom.** XX001 for a valid page above 256 KB.
- **Cause.** The decoder expected one chunk in each block.
- **Fix.** It reads chunks until the block's size is reached.
- **Cost.** None.
- **Test.** `PageValidationTest.readsHadoopLz4BlockOfSeveralChunks`.
