# Each predicate of a scan had a buffer that nobody reserved

- **Found by.** A model that followed the known issue about unreserved strings in a scan's filter.
- **Symptom.** With 100 inequalities on a text column that has one value of 10 MB, a worker of 256 MB held 245 MB for 0.3 MB of reservations. The heap guard failed the query with 53200.
- **Cause.** Each `DecodingFilter` decoded into a vector of its own. The outcomes of `MemoizingCodeFilter` and the keys of an `IN` list were not reserved either.
- **Fix.** The filters of a reader share the buffers of one `FilterWorkspace`, which reserves strings and each filter's state before they are allocated.
- **Cost.** A scan reserves a byte for each code of a filtered dictionary, and 16 bytes for each number of a list. The time was not measured.
- **Test.** `regression/crashes/scan_predicates_exhaust_heap.py`.
