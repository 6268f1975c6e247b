# A draining worker dropped the end of a result

**Found by.** A model that tested the operator's tools independently.

**Symptom.** On a link of 8 Mbit/s, a worker exited 9 s into its drain of 25 s, and an export failed with 08006 or 40001 after about
29,600 of 30,000 rows.

**Cause.** The worker was idle as soon as an attempt's last chunks and end message were queued. Closing the transport dropped the queue.

**Fix.** A draining worker sends a `DrainBarrierMessage` with the lowest priority after its end messages, and is idle only when the
coordinator has returned it or the session has ended. Waiting for an empty queue was rejected without a trial, because a reset also
discards the bytes in the socket. Exchanges need no barrier: a sender does not finish until its receivers answer.

**Cost.** One new message type, sent only during a drain. A drain takes up to one tick (250 ms) and a round trip longer. If a coordinator
is silent, it lasts until that link fails or the lease of 10 s expires, within `--drain-timeout`.

**Test.** `FailureHandlingTest.drainsUntilCoordinatorHasReceivedResult` and `endsDrainIfCoordinatorNeverAcknowledges`. The finder's
script depends on timing, so it is not among the regression scripts.
