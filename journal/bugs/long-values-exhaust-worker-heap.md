# Long strings were decoded before they were reserved

- **Found by.** A model that tested the system independently.
- **Symptom.** A node of 512 MB exited on documents of 200 kB in a dictionary page, behind shared prefixes, or in one list.
- **Cause.** Decoders reserved their vectors after filling them, and chose the rows of a call by the encoded size.
- **Fix.** Every vector of a decoder reserves before it grows. A call's rows are also bounded by the longest dictionary entry or prefixed value. A row that does not fit fails with 53200.
- **Cost.** Strings are reserved at 1.5 times their capacity, and dictionaries with entries above 512 bytes are read in smaller batches. Not measured.
- **Test.** `PageValidationTest.streamsValuesWithLongSharedPrefixInSmallPool` and `regression/crashes/long_values_exhaust_worker_heap.py`.
