# A cached state failed a query for a group that it excludes

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** `sum(reading)` under `sensor LIKE 'indoor-%'` gave 22003 once its state was cached, because the sum of an outdoor sensor overflowed.
- **Cause.** A condition on the keys was tested on the results of the largest state, after they had been computed.
- **Fix.** Such a condition is always tested on states, and the largest one no longer bypasses the table then. Likewise, a top-N no longer computes the sort key of a base state's group that other rows have yet to complete.
- **Cost.** Not measured. The groups that pass the condition are merged, and a top-N tests it on all groups.
- **Test.** `regression/errors/filtered_group_overflows_with_reuse.py`.
