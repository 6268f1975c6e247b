# Each start of a heavy query delayed small light queries

- **Found by.** The model that fixed the stalls, while it compared isolation with release 05161f3.
- **Symptom.** Beside 32 heavy clients on four workers, 98.7 to 99.1% of the light mix kept the bound, and 99.5 to 99.7% with 05161f3, which completed no heavy query in those runs.
- **Cause.** A statement that had never completed started at 2 ns for each row, which is level 4 for 30 million rows. It then used each worker's foreground threads for over 100 ms, and the floor added turns of other heavy queries. Counters showed 3 to 5 s and 1 to 2 s of those in one run.
- **Fix.** Such a statement starts at level 5 unless it is interactive. The counters then showed 0.2 s and almost nothing.
- **Cost.** The first execution of a cheap scan of over 2 million rows of all tenants runs on the background threads. That was not measured.
- **Test.** `QueryPlacerTest.unknownStatementOfAllTenantsStartsInTheBackground`.
