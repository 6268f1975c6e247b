# The readable member paths of many files ended a coordinator

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** A coordinator of 128 MB exited with `OutOfMemoryError` on 10,000 files with one conflicting member of a struct of 300. No release had this.
- **Cause.** Commit 2cd714b9 gave each `FileDefect` its own unreserved list of paths.
- **Fix.** That commit is undone. Sharing equal lists was not tried, because it would not bound files with distinct schemas.
- **Cost.** [The bug that it fixed](double-member-fails-other-members.md) is open again.
- **Test.** `regression/crashes/readable_paths_exhaust_coordinator_heap.py`.
