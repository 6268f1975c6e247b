# One tenant's backlog took all released memory

- **Found by.** A model that reviewed the weakened tests, and the restored assertion.
- **Symptom.** When memory for two waiting requests was released, both went to one tenant, although another tenant that held nothing waited too.
- **Cause.** A round ordered the requests by what each tenant held at its start.
- **Fix.** A request's order also counts the earlier requests of its tenant. The oldest attempt still goes first, so a backlog whose requests each need over half of the pool is served in its order.
- **Cost.** A tenant's backlog waits longer beside other tenants; not measured.
- **Test.** `MemoryArbitratorTest.otherTenantPassesABacklogOnceThatHoldsMemory`.
