# A result whose first rows had left stayed on a worker that kept pausing

- **Found by.** A model that tested operations independently.
- **Symptom.** With pauses of 5 s, an ordered export delivered a fifth of its rows in 90 s.
- **Cause.** Only attempts without delivered rows were replaced.
- **Fix.** Once its client has waited 8 s for an attempt on an intermittent worker, that attempt fails as after an eviction. The export now resumes and ends after 16 s.
- **The same elsewhere.** That tester then found an interactive query with over 2 s of CPU time, which is neither hedged nor replaced, still in its first attempt after 60 s. The rule now holds for every attempt, and that query ends after 24 s.
- **Cost.** A result that cannot resume fails with 08006, where it used to continue slowly.
- **Test.** `RepeatedPausesTest.resumesOrFailsAResultWhoseFirstRowsHaveLeft` and `retriesAnInteractiveAttemptThatIsTooCostlyForAHedge`.
