# ASOF JOIN lost the order of its left input

- **Found by.** A model that tested the SQL layer independently. The finder's script is `asof_join_loses_row_order.py`.
- **Symptom.** `array_agg` above the join was reversed, and `DISTINCT ON` kept the oldest row of an input that was sorted newest first.
- **Cause.** The join is a window over a union, and its result got that window's order.
- **Fix.** `OrderDerivation` gives it the order of a nested loop: the left input's, and then that of the matching right row.
- **Cost.** None known; not measured.
- **Test.** `event_analytics.test`.
