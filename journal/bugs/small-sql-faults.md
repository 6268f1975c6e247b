# Five small faults of SQL

- **Found by.** A model that tested the SQL layer independently. The finder's script is `small_sql_faults.py`.
- **Symptom.** `approx_percentile` of 1e-315 was 0. `window_funnel` of only outer columns gave `42883`. `CASE WHEN false THEN 1e40::real END` gave `22003`. A view with a byte order mark prevented the start. `e.*` of an enclosing query gave `42P01`.
- **Cause.** The sketch kept the first bits of the stored mantissa. The funnel was rewritten twice. The literal was parsed as the cast's type before execution. The mark was parsed as SQL. A star searched one query level.
- **Fix.** Subnormals are normalized and have buckets of their own. The enclosing query binds the call as written. A literal takes a type only if it cannot overflow it. The mark is skipped. A star searches all levels.
- **Cost.** A sketch's entries have a new layout, and count to 2^44 instead of 2^45. A literal of over 38 digits that is converted to another type is part of the plan's key.
- **Test.** `event_analytics.test`, `evaluation_order.test`, `names.test`, `RelationNameTest`.
