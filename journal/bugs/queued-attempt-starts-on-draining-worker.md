# A queued attempt started on a draining worker

- **Found by.** A model that tested the system independently, while reading the code.
- **Symptom.** A query that was queued when a worker began to drain started there, and could lose that worker after rows had left.
- **Cause.** An attempt keeps its placement while it is queued.
- **Fix.** With its last grant, it is placed again if one of its workers drains and an active one exists.
- **Cost.** It loses its position in the queues.
- **Test.** `RetryLimitsTest.startsNoQueuedAttemptOnAWorkerThatHasBegunToDrain`.
