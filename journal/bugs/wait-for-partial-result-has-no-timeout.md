# A query waited without a limit for a state that another was computing

- **Found by.** A model that read the code. It was not seen on a node.
- **Cause.** `TaskRunner` assumed that a computation waits only for storage, but it also waits for memory, and its query can descend to the lowest level after the wait has begun.
- **Fix.** A claim ends once another query has waited 2 s for it. One waiter then computes the state itself.
- **Cost.** A state that takes longer may be computed twice.
- **Test.** `StateCacheTest.releasesAClaimThatAnotherQueryHasAwaitedForTooLong`.
