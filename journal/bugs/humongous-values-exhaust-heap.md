# Values just above half a heap region exhausted the heap

Found by a model that tested the system independently. `count(DISTINCT body)` over 200 documents of 4.3 MB ended a node of 1 GB.

**Cause.** G1 gives such an array whole regions, here 8 MB, and operators reserved its length.

**Fix.** The launcher tells the node its collector's region size. `HeapRegions.measureArray` rounds by it, for vectors, stored strings and spill blocks. Such values spill sooner, and fewer of them are cached.

**Tests.** `HeapRegionsTest` and `regression/crashes/humongous_values_exhaust_heap.py`.
