# A paused coordinator accepted a removed key

**Found by.** A model that tested security independently. The finder's script is `paused_coordinator_accepts_removed_key.py`.

**Symptom.** After a pause of 13 s, a session ran a statement although its key had left the key URL.

**Cause.** Only files were polled again after a pause, and that wait blocked a network thread, so it ended after 250 ms. A reply of the URL
also had no total timeout, and a coordinator that had never reached the URL refused tokens as wrongly signed for up to 10 s after its
return.

**Fix.** `PauseMonitor` detects a pause by its own timer, and reloads the users or keys. Connections wait for that without blocking a
thread, for at most 10 s. A fetch ends after 5 s. Until the first keys arrive, the URL is read each second and tokens get the retryable
57P03. `cluster restart` and `cluster roll` stop no coordinator while the URL fails.

**Cost.** After a pause of over 0.7 s, authenticated clients wait for one reload.

**Test.** `regression/connections/token_keys_rotate_at_url.py`, `PauseMonitorTest`, `TokenVerifierTest`. They replace the test of the
blocking wait in `FileReloaderTest`.
