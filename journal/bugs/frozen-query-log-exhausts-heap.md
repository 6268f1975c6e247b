# A frozen disk let the query log's queue exhaust the heap

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With `--query-log` on a frozen disk, a coordinator of 128 MB ran out of heap after about 5,200 failed statements with long literals.
- **Cause.** Logback's queue was bounded by 8,192 events and not by their bytes. The queue of the node's log was too, and its events keep whole exceptions.
- **Fix.** `QueueingAppender` queues encoded lines, up to 4 MB for the query log and 1 MB for the node's.
- **Cost.** A line is formatted on the thread that logs it; not measured. Long lines are dropped sooner.
- **Test.** `QueryLogTest.boundsQueuedLinesByTheirBytes`. Also checked on real processes with `fsfreeze`.
