# The soak's checker passed a leaking disk cache

- **Found by.** A model that audited the system's faults.
- **Symptom.** Medians of 157, 304 and 346 MB passed.
- **Cause.** Only the last step was compared with the absolute tolerance of 64 MB.
- **Fix.** Growth of over 10% in the last step is also a violation if the first step exceeded that tolerance. Every series that failed before still fails.
- **Cost.** None.
- **Test.** `ResourceCheckerTest.catchesSteadyGrowthWithinTheAbsoluteTolerance`.
