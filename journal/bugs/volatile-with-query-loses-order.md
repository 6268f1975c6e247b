# A volatile WITH query lost its order

**Found by** a model that tested the system independently.

**Symptom.** With two references, `SELECT score FROM ranked LIMIT 1` returned the first stored row, and `ORDER BY random()` did not shuffle.

**Cause.** The references became scans of a spool, which has no order, after `RowOrdering` had decided that they need no sort.

**Fix.** A volatile WITH query never counts as produced in order, so each consumer that observes the order sorts by its keys, with the same tie-breakers. That
adds a sort for each such consumer; the cost was not measured.

**Test.** `logic/rewrite_preconditions.test`.
