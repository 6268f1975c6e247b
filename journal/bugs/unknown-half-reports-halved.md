# `halved_percent` was 100 for ids that matched no worker

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** No unit had moved, although the figure told the operator to stop half of the workers.
- **Cause.** A map whose workers were all in one half counted as halved.
- **Fix.** Lines are stripped. The figure stays below 100 while an id is no worker's, or several workers are all in one half.
- **Cost.** None.
- **Test.** `regression/operation/unknown_half_reports_halved.py`.
