# RANGE frames over real keys had wrong bounds

Found by a model that tested the system independently. `RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING` over a `real` key included rows that PostgreSQL excludes.

**Cause.** The binder computed a bound with the ordinary operator in the key's type, so it was rounded to `real`. The same shortcut failed valid frames:
a `bigint` or floating-point bound beyond its type gave 22003, an infinite offset 22013, and the literal `'1.5'` on a `numeric` key 22P02.

**Fix.** `RangeBoundBinder` follows PostgreSQL's `in_range` functions. Floating-point bounds are `double precision`. An integer bound beyond its type is NULL,
which `FrameEdge` reads as beyond all values. A `numeric` bound of more than 38 digits is still error 22003. The effect on speed was not measured.

**Tests.** `logic/windows.test`. Once, 1,656 frames over nine key types with extreme keys and offsets gave the results and SQLSTATEs of PostgreSQL 18.
