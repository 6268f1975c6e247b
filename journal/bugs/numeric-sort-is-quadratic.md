# Sorting by a quotient or by json was quadratic

**Found by** a model that reviewed the new plain `numeric`. 200,000 rows in two ascending runs, as two workers send them, were not sorted within 8 s.

**Cause.** Values whose order is not that of their bytes are sorted by quicksort, whose pivot was the middle row. For two runs that row is an extreme in each pass.
`jsonb` and arrays always had this fault.

**Fix.** A hash of the range chooses the pivot. Plain `numeric` is sorted by its nearest double first, so few of its rows need a pivot.

**Test.** `regression/hangs/numeric_keys_are_not_quadratic.py`.
