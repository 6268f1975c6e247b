# A heavy query stayed on a worker that paused for 3 s at a time

- **Found by.** A model that tested hangs independently.
- **Symptom.** It was still in its first attempt after 45 s.
- **Cause.** Only active workers count as ejected, and the worker was suspected whenever the timer looked.
- **Fix.** An attempt that waits for an [intermittent](paused-slot-owner-stalls-tenant.md) worker is replaced at once, unless rows have left.
- **Cost.** The attempt repeats its work.
- **Test.** `regression/hangs/repeated_pauses_prevent_replacement.py`.
