# A domain whose workers failed in turn used up a query's attempts

- **Found by.** A model that read the code.
- **Symptom.** Each retry of a wide query ran on the rest of the domain, and lost its next worker. A query has 8 such attempts.
- **Fix.** Once a query has lost two workers of one domain, its attempts avoid that domain while there are other workers.
- **Cost.** That query keeps avoiding the domain after it has recovered.
- **Test.** `FailureDomainTest.retriesAQueryWhoseDomainFailsOneWorkerAtATime`.
