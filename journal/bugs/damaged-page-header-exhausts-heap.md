# Five damaged bytes in a page header ended a node

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Eight such files ended a coordinator of 256 MB while it verified them, and one ended a worker with a full cache.
- **Cause.** Thrift allocated up to 100 MB for a declared field, without a reservation.
- **Fix.** `PageHeaderTransport` refuses a length beyond the column chunk with XX001, and reserves fields above 16 kB first.
- **Cost.** A column reserves its longest header beyond 16 kB.
- **Test.** `regression/crashes/damaged_page_header_exhausts_heap.py`, which fails without the fix.
