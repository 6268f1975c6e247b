# An uncorrelated `EXISTS` read all rows of its subquery

- **Found by.** A model that tested the system independently.
- **Symptom.** `EXISTS` over a large self-join timed out, and over an endless recursion it never ended.
- **Cause.** The join built a table of all those rows.
- **Fix.** A semi, anti or mark join whose condition does not read its build input gives that input `LIMIT 1`. The stage planner adds it, because the optimizer would treat an unordered limit as nondeterministic.
- **Test.** `logic/recursion.test`.
