# A retried read error is reserved twice

- **Found by.** A model that tested the reservation of read errors independently.
- **Symptom.** With 26,000 unreadable files in one partition and a coordinator of 128 MB, queries of a healthy partition alternate between their answer and 53200. Before that reservation they answered, and 30,000 such files ended the node.
- **Cause.** A retry reserves a file's new error while its previous one is still counted. The refusal releases both, so the next refresh succeeds.
- **Status.** Open; no fix was attempted. The reservation stays, because the crash was worse.
- **Test.** `regression/errors/retried_read_errors_are_reserved_twice.py`, an expected failure.
