# The query log stayed closed after a failed rotation

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** If the new file could not be created, no query was logged until a restart, and nothing reported that.
- **Cause.** Logback opens the file once after a rotation, and tells only its own status list of a failure.
- **Fix.** `RotatingLineFile` rotates and opens the file when it writes a line, so each line repeats a failed step. The node's log reports the dropped lines.
- **Test.** `QueryLogTest.opensFileAgainAfterFailedRotation` and `regression/lost_changes/query_log_stops_after_failed_rotation.py`.
