# One flipped bit in the disk tier prevented every start of a small worker

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Each start failed with "segment cache cannot reserve" until `cache/` was deleted.
- **Cause.** The log was indexed without verifying its headers, and the start reserved a record's damaged length.
- **Fix.** Indexing verifies each header's checksum, and ends a file at the first damaged one.
- **Cost.** The later records of that file are rebuilt from Parquet. A start reads each header whole.
- **Test.** `DiskTierTest.startsAlthoughDamagedRecordLengthExceedsThePool`.
