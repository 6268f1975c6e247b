# A NULL window bound cached empty partial results

Found by a model that tested query results independently. After executions with `ts >= NULL - interval '1 day'` and a long array parameter, the same statement counted 0 rows for a real date.

**Cause.** A state's key omits the bounds on the time column, because binary search has enforced them. A NULL bound is not a range, so it became a row filter,
and the empty states went under the key that all windows share. The coordinator usually prunes such a scan, but not beside a long parameter.

**Fix.** The key omits the bounds only if the scan confirms that binary search enforces all of them (`ScanConditions.narrowsAllInequalities`). It has no cost.

**Test.** `regression/wrong_answers/null_window_bound_caches_empty_state.py`.
