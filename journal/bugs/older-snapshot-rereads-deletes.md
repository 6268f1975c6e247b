# An older snapshot read all delete files again, and blocked I/O threads

- **Symptom.** I/O threads waited for a table's delete lock during long stalls of Iceberg queries.
- **Cause.** A worker kept two versions of a part's deletes, and could only extend the one that it had read last. A lagging coordinator or a long transaction needed a third,
  so all its delete files were read, and it displaced a current version. Every scan that needed a cover meanwhile waited on an I/O thread, which other tables then lacked.
- **Fix.** Each read is kept as a layer: its delete files, and all rows that they remove. A version is the union of the layers whose files it has, plus a read of the rest.
  A cover that needs no read takes no lock. Any other is queued behind the running read without a thread.
- **Gain.** 100 commits of one delete file each, with a reader 20 commits behind: 5,019 reads of a delete file before, and 100 now, which is the minimum.
- **Rejected.** More whole versions cost a full bitmap each, while layers together cost about one. A lock for each part would let many reads hold the same large equality delete file at once.
- **Limit.** Beyond 32 layers the oldest are merged. A snapshot older than that, or than the first one that the worker has read, reads its files once more. Background loads still wait on their thread.
- **Test.** `PartDeletesTest`.
