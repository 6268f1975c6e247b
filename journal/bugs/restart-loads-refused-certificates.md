# A restart stopped a node for certificates that could not work

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** The command exited with 0, and the worker never joined.
- **Cause.** Only a reload tried a handshake.
- **Fix.** The check before a restart tries one too.
- **Cost.** One handshake.
- **Test.** `regression/operation/restart_loads_refused_certificates.py`.
