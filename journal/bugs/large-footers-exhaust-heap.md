# Large footers ended a node that ran no query

- **Found by.** A model that tested the system independently.
- **Symptom.** `OutOfMemoryError` when 100 files with footers of 11 MB appeared, and again at each start.
- **Cause.** Each table parsed 96 footers at once, and reserved neither their bytes nor their Thrift objects.
- **Fix.** `TransientMemory` bounds all parses of a node by bytes, at 12 times a footer's size. Large ones run one at a time, reserve in the pool, and fail their table with 53200 if they do not fit.
- **Cost.** Large footers are parsed on one thread.
- **Test.** `regression/crashes/large_footers_exhaust_heap.py`.
