# Long paths ended a coordinator

- **Found by.** A model that tested the system independently.
- **Symptom.** 48,000 files with paths of 420 characters ended a node of 128 MB with `OutOfMemoryError` at the first query.
- **Cause.** The reservation for a file assumed a path of 100 characters.
- **Fix.** Each byte beyond 128 reserves 5, for its copies in the listing, the descriptor and the messages to workers.
- **Cost.** Fewer files with such paths fit. The rest get 53200.
- **Test.** `regression/crashes/long_paths_exhaust_coordinator_heap.py`.
