# The query log undercounts usage

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** On three workers, 42 of 50 lines had too small a `cpu_millis` or `scanned_row_count`, such as 330,000 for 600,000.
- **Cause.** The line was written when the client took the result, which is complete at the first worker's end. The other workers report later. Failed and canceled queries had the same gap.
- **Fix.** `QueryRecord` counts the workers of all attempts that have yet to report, and the line is written when none is left. A stopping coordinator writes pending lines at once. Delaying the result instead was rejected: a paused worker would hold a finished query.
- **Cost.** Two atomic operations per worker of an attempt; not measured. A paused worker delays a line until its session ends.
- **Limits.** SIGKILL of the coordinator loses the pending lines.
- **Test.** `regression/operation/query_log_undercounts_usage.py`.
