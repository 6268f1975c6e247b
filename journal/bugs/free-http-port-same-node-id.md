# Nodes with free HTTP ports shared one id

**Found by.** A model that tested the system independently.

**Symptom.** Two workers with `--http-port 0` both had the id `127.0.0.1:0`, and evicted each other every 10 s.

**Cause.** The default id used the configured port.

**Fix.** With port 0 it uses a hash of the state directory, which is unique and survives a restart. A coordinator warns when a node replaces
an active one with its id.

**Test.** `NodeOptionsTest`.
