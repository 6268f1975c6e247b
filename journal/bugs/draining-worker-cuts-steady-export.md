# A draining worker cut off a steady export

**Found by.** A model that tested the operator's tools independently. The finder's script is `draining_worker_cuts_steady_export.py`.

**Symptom.** A worker exited 25 s after SIGTERM, and failed an export whose client read 4 MB/s.

**Cause.** A worker knew only that its attempt waited for the client, which holds for any client that is slower than the scan.

**Fix.** While a result spools, as in a drain, the coordinator checks four times a second whether the client's socket or cursor has
advanced, and tells the workers. Chunks would be too coarse a sign: one of Parquet has 4 MB.

**Cost.** Up to four messages a second to each worker of a spooling result.

**Test.** `FailureHandlingTest.tellsDrainingWorkerThatClientReadsWithinAChunk`
