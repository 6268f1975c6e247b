# A blocked disk of a coordinator hung its spooling cursors

- **Found by.** A model that recorded clients' requests under faults independently.
- **Symptom.** With the file system of the coordinator's state directory frozen, 38 to 40 of 40 cursors waited without a limit, an error or a log line.
- **Cause.** Nothing bounded a spool's write, and a result delivers no chunk while one is on its way to the file.
- **Fix.** Each read and write has a deadline of 15 s from its submission, counted in ticks so that a pause of the process does not expire it. After a failed write the chunk is still in memory, and the result continues without its spool. A failed read fails the attempt with 58030.
- **Cost.** One timer for each operation, whose time was not measured. A disk that is only slow also fails a result whose read is queued for 15 s. The coordinator stays ready.
- **Test.** `ResultSpoolTest.endsEachWaitForBlockedDisk`, which fails without the deadline. The finder's script, which freezes a file system, passes too.
