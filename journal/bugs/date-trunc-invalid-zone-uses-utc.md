# date_trunc with an unknown zone used UTC

**Found by** a model that tested the system independently.

**Symptom.** Over a dictionary-encoded column, a misspelled zone gave days of UTC instead of error 22023.

**Cause.** The dictionary's entries were evaluated speculatively, the error was ignored, and the partly initialized kernel was called again.

**Fix.** `PerCodeEvaluator` replaces its whole evaluator after such an error, so no kernel has to be safe against it. It then evaluates no further entries
speculatively, which bounds the discarded buffers. Later dictionaries of that operator are evaluated by rows or by occurring codes; the cost was not measured.

**Test.** `logic/rewrite_preconditions.test`.
