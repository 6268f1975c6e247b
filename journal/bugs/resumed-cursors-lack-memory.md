# Cursors that continued together could not get their buffers back

- **Found by.** A model that tested the admission fixes independently.
- **Symptom.** Of five cursors that paused and then fetched at once, some failed with 40001. No release had this; there the fifth waited for admission.
- **Cause.** [idle scans free their buffers](one-tenants-cursors-fill-pool.md), further queries are admitted, and a stream could only get its buffers back or fail.
- **Failed attempt.** Continuing with one stream made it rarer, and still failed on busy cores.
- **Fix.** A stream that is refused frees all its buffers and can repeat its chunk. It waits in `StreamQueue`, and reserves what it last needed in one step. Scans that hold buffers yield them after 1 s while another waits, so no wait depends on a client or another node.
- **Cost.** A scan that yields decodes its current pages again. A refusal that no wait cures comes 2 s later in each attempt. Speed was not measured.
- **Test.** `StreamGateTest` and `regression/errors/resumed_cursors_lack_memory.py`.
