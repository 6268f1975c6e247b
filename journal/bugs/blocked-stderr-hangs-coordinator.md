# A blocked standard error hung a coordinator

**Found by.** A model that tested the system independently.

**Symptom.** With a full pipe as standard error, the next log line stopped a network thread, and queries got no reply.

**Cause.** The node's log was written by the thread that logged.

**Fix.** A queue of 1,024 lines decouples them, and drops lines when it is full. A node that is killed may lose its last lines.

**Test.** `regression/hangs/blocked_stderr_hangs_coordinator.py`.
