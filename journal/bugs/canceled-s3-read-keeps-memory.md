# A canceled query kept its memory until S3 answered

Found by a model that tested the system independently. While S3 delayed its replies by 20 s, the buffers stayed reserved.

**Cause.** Closing a scan did not reach the request on which its I/O thread waited, and an interrupt does not end a socket's read.

**Fix.** A closed scan aborts the HTTP requests of its streams, and refuses their retries. That closes their connections, also after a satisfied LIMIT. Loads
into the cache [end after their current column](canceled-load-keeps-running.md).

**Test.** `S3FaultTest.abortsRunningReadWhenItIsCanceled` and `regression/hangs/canceled_s3_read_keeps_memory.py`.

**Local files.** Such a call cannot be aborted, and its thread references the scan's buffers, so releasing their reservation would only hide them. A call that can wait for another
machine or process therefore runs on a thread that has nothing but its own 256 kB, and a canceled scan stops waiting for it. Those are all calls on a network file system, and the opening of a file
for which `O_NONBLOCK` reports a lease. Other calls on a local disk stay on the scan's thread: the kernel's timeouts end them, and two thread switches would cost about as much as a read from the page cache.
The tests are `AbandonableCallTest` and `regression/hangs/canceled_local_read_keeps_memory.py`. No real NFS mount was available.
