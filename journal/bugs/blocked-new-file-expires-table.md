# One blocked new file expired its table

- **Found by.** A model that tested operations independently, in a history with faults.
- **Symptom.** While `open` of one arriving file blocked, another tenant's new file stayed invisible, and after 34 s all queries of the table failed with 72000.
- **Cause.** A refresh waited for a local call without a limit. Only scans could abandon one.
- **Fix.** In a refresh, each call that can wait for another process or machine fails with 58030 after 10 s (`CallTimeout`), and the file is then treated like one with any other read error. Until that call returns, further ones on the same version of the file fail at once, so later refreshes are not delayed and start no thread. Beyond 512 such calls a refresh waits as before.
- **Cost.** A file whose call takes over 10 s is unreadable until a later refresh. The other files of that refresh appear about 20 s late: the timeout, and then the 10 s for a read error. A read that a failing local disk blocks after `open` still has no timeout.
- **Open.** A refresh has about 96 footer reads open, and each such group waits its own 10 s. A model that tested this fix independently found that 300 or 400 blocked files still expire the table, and that 100 do not. No fix was tried. `many_blocked_new_files_expire_table.py` is an expected failure.
- **Test.** `regression/hangs/blocked_new_file_expires_table.py`; `AbandonableCallTest.startsNoFurtherCallOnFileUntilTimedOutCallReturns`.
