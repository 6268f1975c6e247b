# A canceled scan kept its memory and permits until its extracts arrived

- **Found by.** A model that read the code.
- **Symptom.** With a silent decoder, a closed scan kept the memory of its replies and the worker's `ExtractPermits` until the requests timed out, after up to 15 s.
- **Cause.** `ReadScheduler.close` discarded only queued tasks, and not those that wait for a condition.
- **Fix.** It discards both. A discarded task releases its permit, or withdraws its request for one.
- **Also changed.** A task whose `discard` throws still ends, which has no test. `ExtractService` refuses a request after an `Error` too, which `ExtractServiceTest.refusesRequestAfterErrorAndAnswersItsRepetition` checks. A failed condition was no bug: each task inspects or repeats what it waited for.
- **Cost.** A late reply is still received, and then dropped.
- **Test.** `ClusterFillTest.releasesMemoryAndPermitsOfScanThatIsClosedBeforeItsExtractsArrive` and `ExtractPermitsTest`.
