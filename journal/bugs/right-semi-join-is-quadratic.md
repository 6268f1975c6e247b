# A correlated EXISTS with a small outer input tested all pairs

- **Found by.** A model that tested the system independently.
- **Symptom.** `EXISTS (... i.region = o.region AND i.id <> o.id)` timed out for 100,000 outer rows, and answered at once with the tables exchanged.
- **Cause.** The smaller outer input is the table of a right semi or anti join. With a residual condition, each left row tested the whole chain of its key, also the rows that had matched.
- **Fix.** `UnmatchedRowCursor` visits one chain after the other and unlinks matched rows, in the index of keys and in those of `OR` alternatives. The planner creates no such join without a key.
- **Cost.** These joins no longer overlap the cache misses of different chains. Not measured.
- **Test.** `regression/hangs/right_semi_join_is_quadratic.py`; `JoinOperatorTest` checks the results.
