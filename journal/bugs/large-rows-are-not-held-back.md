# A small result with large rows was not retried unnoticed

- **Found by.** A model that reviewed the earlier fixes.
- **Symptom.** An unordered result of five rows of 300 kB failed with 08006 when a worker died after the first. Release ab44bb69 held 8 chunks of any size back.
- **Cause.** A chunk above 256 kB used the whole window, so it was delivered at once.
- **Fix.** The coordinator extends the window within `HoldBackBudget` while it holds fewer than 8 chunks and at most 2 MB.
- **Failed attempt.** Without the bound of 2 MB, a stalled client kept two rows of 3 MB reserved, which `ResultMemoryTest` forbids.
- **Cost.** The first large row comes later.
- **Test.** `RetryLimitsTest.holdsBackAFewLargeRowsUntilTheResultIsComplete`.
