# The repair of a wide segment exceeded the pool

- **Found by.** It was a known issue, the rest of [a compaction that failed an export](compacted-disk-log-fails-export.md).
- **Symptom.** A scan whose disk records were lost after it had returned rows failed with 53200: it requested 53 MB of a pool of 24 MB.
- **Cause.** The repair loaded all lost columns of the segment together.
- **Fix.** If that load is refused, the repair loads and stores one column after another, and the scan continues from disk.
- **Limit.** It still fails if one column's load exceeds half of the pool, or if the disk loses the new records too.
- **Cost.** Such a repair makes one load for each column; not measured.
- **Test.** `RepairTaskTest`.
