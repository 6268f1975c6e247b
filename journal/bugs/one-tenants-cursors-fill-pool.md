# Six idle cursors of one tenant filled a worker's pool

- **Found by.** A model that tested the system independently.
- **Symptom.** Another tenant's light queries waited until a cursor closed.
- **Cause.** A parked scan of uncached columns kept 50 to 70 MB of page buffers, which nothing could revoke.
- **Fix.** Under pressure, an idle scan frees them and keeps its file open. It decodes its row group again up to its position when it continues. The [limit on idle memory](stalled-cursors-block-all-tenants.md) bounds the rest.
- **Failed attempt.** At first a cursor that had continued once was never seen as idle again, because the checks for stalls stop while all attempts are stalled. Each probe now restarts them.
- **Cost.** That decoding, once for each pause of over 0.5 s. Not measured.
- **Test.** `regression/hangs/one_tenants_cursors_fill_pool.py` and `idle_cursors_resume_exactly.py`.
