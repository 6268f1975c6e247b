# Joins on plain numeric lost their indexes

**Found by** a model that reviewed the new plain `numeric`. `a.amount >= coalesce(b.amount, 0) AND ...`, and an `OR` of such equalities, compared all pairs of 100,000 rows.

**Cause.** The sorted index took only 64-bit types, and the index of alternatives only types whose equal values have equal bytes. Branches of different scales had been both.

**Fix.** The sorted index takes the nearest double of any wider decimal, and the index of alternatives the normalized value. The whole condition still decides each candidate,
so values that agree in their first 16 digits are compared in pairs.

**Tests.** `regression/hangs/numeric_keys_are_not_quadratic.py`, and `numeric_values.test` for values that a double cannot hold.
