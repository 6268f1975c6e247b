# One scan of many tenants' text ended a node

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** `OutOfMemoryError` on a node of 128 MB, in one scan of a text column of 60 tenants, or in 8 concurrent joins on it.
- **Cause.** `DictionaryVersions` kept up to 64 shared dictionaries for each attempt. The cache released their reservations when it evicted them, but they stayed on the heap.
- **Fix.** The map has domain ids as keys and weak references as values. A version that an operator still references remains the query's version.
- **Cost.** One weak reference for each version that an attempt reads. Not measured.
- **Other holders.** `BatchLog` reserves its dictionaries. Operators that keep one for each column did not: see [that bug](sorted-cursors-retain-dictionaries.md).
- **Test.** `DictionaryVersionsTest` and `regression/crashes/evicted_dictionaries_exhaust_heap.py`.
