# A failed allocation could corrupt a cached mapping

- **Found by.** A model that read the heap guard independently.
- **Symptom.** None was seen; 79 failures by the guard gave no wrong answer. No release had this.
- **Cause.** The guard can throw while a vector grows. A shared `RowMapping` then kept a row without an end offset, and its next addition would have overwritten earlier results. `DictionaryDomain` likewise raised its capacity before the allocation.
- **Fix.** A mapping takes no further rows after a failed addition, and the capacity changes last.
- **Cost.** None.
- **Test.** `RowMappingTest`.
