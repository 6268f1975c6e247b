# A deeply nested array type ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** A statement of 6 kB with 1,600 uses of a type of 400 array levels ended a coordinator of 256 MB.
- **Cause.** `PlanSize` charged 50 bytes for any type, but the encoded plan repeats every level at each use.
- **Fix.** It charges each level as a record, so the statement fails with 54001.
- **Cost.** Each use of an array type counts 200 bytes more toward the planning budget and the plan cache.
- **Test.** `regression/crashes/nested_array_types_exhaust_coordinator_heap.py`, which fails without the fix.
