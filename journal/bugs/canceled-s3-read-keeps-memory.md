# A canceled query kept its memory until S3 answered

Found by a model that tested the system independently. While S3 delayed its replies by 20 s, the buffers stayed reserved.

**Cause.** Closing a scan did not reach the request on which its I/O thread waited, and an interrupt does not end a socket's read.

**Fix.** A closed scan aborts the HTTP requests of its streams, and refuses their retries. That closes their connections, also after a satisfied LIMIT. Loads
into the cache [end after their current column](canceled-load-keeps-running.md).

**Test.** `S3FaultTest.abortsRunningReadWhenItIsCanceled` and `regression/hangs/canceled_s3_read_keeps_memory.py`.

**Open.** A read of a local file cannot be aborted, and its thread still references the buffers, so releasing their reservation would only hide them.
`regression/hangs/canceled_local_read_keeps_memory.py` is expected to fail.
