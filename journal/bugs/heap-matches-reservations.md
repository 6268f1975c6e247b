# Large frames, results and parameters took twice their reservation

- **Found by.** The model that wrote the comparison of live heap and reservations on real nodes; the frames were a known omission.
- **Symptom.** With heap regions of 4 MB, a result row or parameter of 2.2 MB takes 4 MB, and was reserved with 2.2 MB.
- **Cause.** Only operators and vectors used `HeapRegions`.
- **Fix.** Exchange frames, result chunks on both nodes, parameters and statement texts use it too.
- **Cost.** A node holds up to half as many such values before it refuses further ones.
- **Test.** `regression/crashes/heap_matches_reservations.py`. On ab44bb69 it reports 176 MB for stalled clients, 127 MB for full sessions, up to 97 MB for wide values and 35 MB for wide tables. `StreamServiceTest.reservesTheHeapRegionsOfALargeFrameAtBothEnds` checks the frames.
