# A stopping node logged an exception of a link

- **Found by.** The regression scripts' check for background failures, once in about 650 runs.
- **Symptom.** A `RejectedExecutionException` in the log of a node that was exiting. No query was affected.
- **Cause.** A failing link fails its counterpart, whose event loop had already terminated.
- **Fix.** That request is dropped, since the loop has closed its channels, and so is a request to write.
- **Cost.** None.
- **Test.** `NettyTransportTest.linkDropsRequestsOnceItsEventLoopHasTerminated`. Every script that stops a cluster fails if it recurs.
