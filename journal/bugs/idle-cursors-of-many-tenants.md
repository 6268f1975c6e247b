# Idle cursors of 30 tenants blocked every query

- **Found by.** The model that limited each tenant's idle memory, while reading the code; the model that made scans wait for memory reproduced it.
- **Symptom.** 28 cursors held 88% of a worker's pool, and another tenant's `SELECT 1` timed out.
- **Cause.** The limit on idle memory was for each tenant. A cursor is a short attempt too, so it took the [headroom](heavy-joins-block-light-queries.md) and kept it.
- **Fix.** An attempt in the headroom must end within what the coordinator [holds back](large-light-result-waits-behind-heavy.md), or it queues again. While small idle attempts hold 60% of the pool, and the pool would admit no more, an attempt that is already running queues again before its first chunk.
- **Failed attempt.** With only the first rule, 150 cursors that opened at once were all admitted before any had grown. They then held 89%, and a light query over uncached columns got no buffers.
- **Cost.** With 80% of the pool in use, heavy queries and results that cannot be held back wait until a cursor ends, and up to 2 s of an attempt's CPU time is repeated. Memory of an idle query on a worker without its final stage is not counted.
- **Test.** `regression/hangs/idle_cursors_of_many_tenants.py`. A [large uncached scan](cursor-burst-blocks-cold-scan.md) can still wait.
