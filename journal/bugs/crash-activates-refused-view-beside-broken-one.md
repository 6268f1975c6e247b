# A crash activated a refused view beside a broken one

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** One change removed a view whose table was gone, and had a typo in another. It was refused, but was in force after a crash.
- **Cause.** The coordinator started with the refused files, and validated the earlier ones as a change from them. The broken view was then new, and was refused.
- **Fix.** It starts with the earlier files, and validates the current ones as a change, as its predecessor did.
- **Cost.** One more read of the views at a start.
- **Test.** `regression/operation/crash_activates_refused_view_beside_broken_one.py`.
