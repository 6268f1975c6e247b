# Long names in a plan ended a coordinator

- **Found by.** A model that looked for crashes independently.
- **Symptom.** One statement with 800 scans of a column whose name had 100 kB ended a coordinator of 256 MB while it encoded the plan.
- **Cause.** A plan's size counted no string, although its encoding repeats each use of a name or a path.
- **Fix.** Strings are charged like constants, so such a statement is refused with 54001.
- **Cost.** Cached plans are charged four bytes more for each character of their names.
- **Test.** `regression/crashes/plan_names_exhaust_coordinator_heap.py`, which fails without the fix.
