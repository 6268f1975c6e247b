# A retry's minimum exceeded the limits of its query and tenant

- **Found by.** The model that fixed the waits of large results, from a failure of an existing test.
- **Symptom.** A tenant with a limit of 12 MB held over 40 MB of a worker's pool.
- **Cause.** Each retry after 53200 raised the minimum, up to 45% of the pool, whatever the attempt was allowed to use. A minimum does not count toward the tenant's limit.
- **Fix.** The worker caps it at the query's limit and at what the tenant has free.
- **Cost.** None is known.
- **Test.** `AdmissionTest.limitsTheMemoryOfATenantsQueriesTogether`. Its schedule reached a second retry only with the [fix for large results](large-light-result-waits-behind-heavy.md); with that fix alone, its peak was 56 MB.
