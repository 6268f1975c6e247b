# An unreadable Iceberg commit keeps its deleted rows (open)

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** A commit removes a file, and has a missing or damaged manifest list, a truncated metadata file, or a summary that overstates its totals. Queries fail with 72000. All 140,000 removed rows were still in the disk tier after 100 s, although the store answered.
- **Cause.** These failures have the codes of an outage, 58030 and 58P01. `TableTracker` then keeps the previous snapshot, and [its parts](unreadable-table-keeps-deleted-rows.md), without a time limit.
- **Fix.** None was built. An outage must not erase a table's cache, and two rules were rejected for that reason. A time limit would also end a long outage in that way. Erasing on a missing or truncated file would do so while a writer or a copy is still at work, or a mount is absent. A safe rule needs evidence that the store is healthy and that the same file stays unreadable.
- **Cost.** The rows stay until a refresh succeeds or the table is dropped.
- **Test.** `regression/lost_changes/unreadable_commit_keeps_deleted_rows.py` is expected to fail. It shows the missing manifest list.
