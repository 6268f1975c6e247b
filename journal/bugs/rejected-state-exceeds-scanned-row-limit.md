# Computing a state counted rows twice against the scan limit

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `rejected_state_exceeds_scanned_row_limit.py`.
- **Symptom.** One execution of a grouping over 300,000 rows failed with `--max-query-scanned-rows 400000`.
- **Cause.** The rows of a rejected state were scanned again, and both scans counted. So did each computation's scan of the joined tables.
- **Fix.** The scans that compute states count nothing. A task counts its facts once, when it starts.
- **Cost.** `scanned_row_count` omits those repeated scans; CPU time includes them.
- **Test.** `CachedResultsTest.countsNoRowTwiceAgainstTheScanLimit`.
