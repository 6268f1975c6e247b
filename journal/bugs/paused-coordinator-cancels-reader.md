# A paused coordinator canceled its readers

**Found by.** A model that tested the system independently.

**Symptom.** After a pause longer than `--client-read-timeout`, clients that had been waiting for their rows got 57014.

**Cause.** The timer measured wall time.

**Fix.** It counts ten ticks, of which a pause takes one.

**Test.** `ReadTimerTest`.
