# The soak did not check the growth of reserved memory

- **Found by.** A model that reviewed the tests independently.
- **Symptom.** Reserved bytes that leaked on a node were found only by the final check, and not at all if a fault restarted that node.
- **Cause.** The heap outside the cache varies with the running queries, so the soak had come to subtract all reservations from it.
- **Fix.** It also checks the minimum of the queries' reservations in each third, to which running queries only add, and the sum of both series.
- **Test.** `ResourceCheckerTest.catchesLeakedReservationsBeneathTheVariationOfRunningQueries` and `catchesLeakThatIsPartlyReserved`.
