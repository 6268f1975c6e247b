# After a cut between workers, a query of 7 s ran failing attempts for 57 s

- **Found by.** A model that tested hangs independently.
- **Symptom.** Each attempt scanned, failed on its links, and was repeated with about one worker fewer.
- **Cause.** An aggregation opened its links only after its scan, and 5 s of CPU time counted as progress, which reset the sum of the waits.
- **Fix.** An attempt opens the links of its streams after 0.1 s of CPU time, so a cut shows after 8 s whatever the length of the scan. One that fails on a link within 12 s of its start counts wholly as a wait. Counting every failed attempt was rejected: two unrelated crashes would have failed a long query.
- **Cost.** One message for each stream of such an attempt.
- **Test.** `regression/hangs/long_attempts_reset_link_wait_limit.py`.
