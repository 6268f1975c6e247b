# A disconnection behind pipelined HTTP requests kept its query

- **Found by.** The model that fixed the same bug in the PostgreSQL protocol.
- **Symptom.** A client pipelined more requests than the sockets hold behind a long query, and closed its socket. The query ran on until its next line.
- **Cause.** The server does not read while requests wait, and the close waits behind the unread bytes.
- **Fix.** While requests wait behind a query, the server sends a space every 0.5 s, which a closed socket answers with a reset. JSON permits it before the next line. Clients that do not pipeline get none.
- **Test.** `HttpApiTest.cancelsQueryOnDisconnectBehindPipelinedRequests`.
