# The query log reports a disconnected client when the server closes the connection

- **Found by.** A model, as an unconfirmed lead. The model that fixed it found the cases of cursors and `pg_terminate_backend`.
- **Symptom.** A query that the drain timeout or `pg_terminate_backend` ended had 57014 and "the client disconnected" in `queries.jsonl`. An idle cursor had 57014 too.
- **Cause.** Both protocols assumed that the client had closed any closed connection.
- **Fix.** The server records its reason in `CloseReasons` before it closes a connection, and all unfinished queries of the connection end with it: 57P01 when the node stops, or the fatal error that the client was sent. What clients receive is unchanged.
- **Test.** `regression/operation/query_log_misreports_closed_connections.py`.
