# Heavy joins of small inputs were marked as light

- **Found by.** A model that tested admission independently.
- **Symptom.** Beside 25 heavy joins on one thread, a light query of 44 ms took 387 ms. No release had this.
- **Cause.** The [mark for large light queries](large-light-queries-lose-their-cores.md) followed a prediction from row counts, which do not bound the work of a join. Each join then stayed at level 4 for 1 s instead of 134 ms. A completion raises that prediction by at most half, so the first few did not correct it either.
- **Fix.** Only a statement that has completed is marked. A completion qualifies the attempts that would take under 1 s at its cost per row. The light query then took 66 ms.
- **Failed attempt.** The first version let any light completion qualify all row counts. A model that tested the clients independently showed that one execution by a tenant of 10 rows then brought the bug back. A completion now qualifies only attempts of up to twice its rows. That version also let [another tenant remove the mark](other-tenant-removes-light-mark.md).
- **Cost.** The first execution of a large light statement, and the first on over twice as many rows, run as before the mark existed. That was not measured.
- **Shared row groups.** A small tenant that shares a row group with large ones has a similar estimate, so its completion qualified their joins: a light query of 75 ms took 244 ms. A completion now counts at most twice the rows that it scanned, and `shared_row_group_marks_joins_light.py` passes. Lowering the limit when a running attempt turns out heavy did not help that script, and took the mark from other tenants. Evidence for each tenant would take it from every tenant's first execution, and was not tried.
- **Other parameters.** A statement that once was light is still marked if other parameters make it heavy: beside 25 such joins, a light query of 63 ms took 1.5 s. No prediction can know that, so the scheduler now ignores the marks while more than `2 + 2 * threads` marked queries wait beyond level 4, and a tenant's marks while it has another query at that level. The light query then took 66 and 76 ms. Keeping one marked query for each thread at level 4 gave 222 ms. A burst of queries that really are light now also runs at level 5, which was not measured.
- **Test.** `regression/hangs/heavy_joins_are_marked_light.py`, `cheap_parameter_marks_joins_light.py`, `SchedulingPolicyTest.wronglyMarkedQueriesLeaveAThirdToALightOne`, `QueryPlacerTest.predictsLightAttemptsOnlyFromCompletedOnes` and `predictsNoLightAttemptFromMuchSmallerOne`.
