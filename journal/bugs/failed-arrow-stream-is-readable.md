# Polars read a failed Arrow stream as complete

**Found by.** A model that tested result formats independently.

**Symptom.** After a division by zero in row 150,000, `polars.read_ipc_stream` returned the earlier rows of a `COPY` or HTTP/1.0 response
without an error.

**Cause.** The coordinator withheld only the last byte of a record batch. That byte is usually padding, which Polars does not read.

**Fix.** Each piece of a stream, or of an Arrow file, ends after the first byte of a message's metadata, which every reader must parse. The remainder leaves with
the next piece. Withholding more of the body was rejected: a reader with a projection need not read the body's end.

**Cost.** An Arrow stream keeps one more batch reserved on the coordinator.

**Test.** `regression/wrong_answers/failed_arrow_stream_is_readable.py`
