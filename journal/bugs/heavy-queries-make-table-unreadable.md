# Heavy queries made a table of many directories unreadable

- **Found by.** A model that tested the clients and connectors independently. No release had this.
- **Symptom.** On a node with both roles and 256 MB, spilling queries made a third of the queries of another table, with 15,000 directories, fail with 53200.
- **Cause.** A listing [reserved its directories](empty-directories-exhaust-coordinator-heap.md) like state that can spill. The pool refuses that above a fair share, and the refusal counted as a table that does not fit.
- **Fix.** Up to half of the pool, a refused listing takes a required reservation, which makes queries spill, and waits up to 10 s for it.
- **Cost.** A refresh can be that much later.
- **Test.** `SchemaMemoryTest.listsDirectoriesWhileQueriesHoldMostOfThePool`.
