# A transfer to the cache left 64 kB with its query

- **Symptom.** `ChangingTableTest` could not reserve the whole pool after its scans, for 6 of 20 cases.
- **Cause.** There were two. The disk tier did not release its index's reservation when it closed. And `QueryMemory.transferToCache` did not return the query's surplus, which matters if the transfer takes the last used byte. The first guess, that the index explained all failures, left one.
- **Fix.** Every decrease of a query's used bytes returns its surplus. The test closes the disk tier before its check, which releases nothing of the cache.
