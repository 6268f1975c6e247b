# A runtime filter left incomplete groups

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** A ratio of two counts below a join failed with `22012`, although no group had a divisor of 0.
- **Cause.** The join's filter was pushed through the aggregation to its scan, which applies it to only some rows: it pauses the filter, and cached states ignore it. The ratio was computed for the incomplete groups before the join dropped them.
- **Fix.** `RuntimeFilters.canCauseError` omits the filter if a node between the aggregation and the join can fail.
- **Cost.** Such a join, also one above plain arithmetic, aggregates the rows of all keys unless a semi-join reduces them. The time was not measured.
- **Test.** `regression/errors/paused_runtime_filter_leaves_incomplete_groups.py`.
