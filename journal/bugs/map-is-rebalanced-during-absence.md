# The placement map was rebalanced while a worker was absent

- **Found by.** A model that tested the system independently.
- **Symptom.** Units moved during the 5 minutes in which the manual says that the map stays.
- **Cause.** The periodic planning counted the absent worker as an owner like any other.
- **Fix.** It waits until all workers of the map are present. A worker that joins or is dropped still causes a planning.
- **Cost.** An imbalance can last 5 minutes longer.
- **Test.** `FailureDomainTest.rebalancesOnlyWhileNoWorkerIsAbsent`.
