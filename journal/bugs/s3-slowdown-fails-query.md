# A few seconds of SlowDown failed a query

- **Cause.** Throttled replies counted among the 4 attempts of a request, so it failed long before its limit of 25 s.
- **Fix.** `ThrottlingRetryStrategy` repeats throttled reads and listings with jittered backoff for 20 s. That leaves the last attempt its socket timeout, so the error names the server's reply.
  A refresh gives a new file's footer only 3 s. With 20 s, 200 throttled files of one tenant would keep it running until the table expires.
- **Rejected.** A higher limit for all failures would make a refused connection take 25 s to report. The SDK's adaptive mode limits the whole client, so one throttled prefix would slow all tables.
- **Test.** `S3FaultTest.countsNoThrottledReplyAsAttempt`.
