# The exceptions of unreadable files ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Without `s3:GetObject` on one table of 60,000 files, a coordinator of 256 MB, whose limit is 129,000 files, ended at each start.
- **Cause.** Each `TableFile.Unreadable` retained its exception, with the SDK's cause, both stack traces and the reply's headers: about 6 kB, none of it reserved. `DeleteFileChecker` did the same for delete files.
- **Fix.** Both keep a `ReadFailure`: the SQLSTATE, the message and whether the read was denied. `FileReservation` reserves it like a footer.
- **Cost.** An unreadable file reserves its message and 72 bytes more, and twice that while a refresh repeats its read. A table that then does not fit fails with 53200, whose message has `read_error_bytes`: the table of the symptom does. Readable files reserve what they did.
- **Test.** `regression/crashes/denied_s3_files_exhaust_coordinator_heap.py`, which fails without the fix, and `FileReservationTest`.
