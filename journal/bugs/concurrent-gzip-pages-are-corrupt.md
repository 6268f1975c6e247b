# Valid gzip pages counted as corrupt when several were read at once

- **Found by.** The model that fixed the soak's waits, when `stalled_file_fails_other_tables.py` failed on busy cores.
- **Symptom.** Seven of eight concurrent queries of equal, valid files failed with XX001, "Corrupt GZIP trailer".
- **Cause.** A page above 4 MB is verified by skipping its bytes. `IOUtils.skip` reads them into a buffer that all threads share, and gzip computes its checksum from that buffer.
- **Fix.** Each verification has its own buffer. No other code skips through that library.
- **Cost.** None.
- **Test.** `PageDecompressorTest`.
