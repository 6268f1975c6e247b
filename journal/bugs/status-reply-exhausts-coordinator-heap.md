# One request for the status ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** `/v1/status?limit=1000` ended a coordinator of 256 MB whose history had long statements of control characters.
- **Cause.** JSON takes six characters for each of those. The reply was built as a string, concatenated and encoded, and nothing bounded it.
- **Fix.** The [limit on reports](long-query-history-exhausts-coordinator-heap.md) counts escape sequences, and the reply is encoded directly to bytes.
- **Cost.** That of the limit.
- **Test.** `regression/crashes/status_reply_exhausts_coordinator_heap.py`, which fails without the fix.
