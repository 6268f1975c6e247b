# A roll closed a pooled connection that was in use

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** With the manual's HikariCP settings, a transaction with 3 s between two statements got 08006 during `cluster roll`.
- **Cause.** A draining coordinator stopped serving after 2 s without a request, because a pool tests an idle connection. It does so only when it lends one.
- **Fix.** Any open PostgreSQL session keeps it serving, up to `--session-drain-timeout`. Counting only open transactions was rejected, since a lent connection in autocommit mode looks like an idle one.
- **Cost.** A session that stays open delays each coordinator's step by the whole 40 s, instead of 2 s.
- **Test.** `regression/operation/roll_closes_lent_connection.py`, which fails without the fix.
