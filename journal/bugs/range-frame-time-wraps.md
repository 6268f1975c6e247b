# RANGE frames over time keys wrapped at midnight

Found by a model that tested the system independently. `RANGE interval '24 hours' PRECEDING` over a `time` key held only the current row, and one hour before 00:30 gave 22013.

**Cause.** The bound was `key - offset`, which wraps for `time`. The executor then inferred an invalid offset from a bound on the wrong side of its key.
That also refused `interval '1 month -29 days'`, which is positive.

**Fix.** A `time` bound does not wrap, and the offset itself is checked (`RangeBounds`). The check runs when a row is evaluated, as in PostgreSQL, and no longer when the statement is bound.

**Tests.** `logic/windows.test`. `WindowOperatorTest` lost its case for a bound on the wrong side, which is valid now; the logic tests check invalid offsets instead.
