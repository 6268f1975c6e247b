# One tenant's count of distinct quotients was an estimate

**Found by** a model that reviewed the new plain `numeric`. `approx_count_distinct(amount / 100)` of one tenant gave 19,741 for 20,000, where the manual promises the exact count.

**Cause.** The exact count replaced the sketch only for types whose equal values have equal bytes.

**Fix.** It does so for plain `numeric` too, whose values `count(DISTINCT ...)` normalizes. The cost was not measured.

**Test.** `approximate_counts.test`.
