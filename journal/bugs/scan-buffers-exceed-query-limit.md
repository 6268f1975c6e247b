# Uncached scans failed under a small query limit

- **Found by.** `bench fuzz --large`, with seeds 1, 6 and 1021 under `--max-query-memory 48MB`; the first soak with real spilling showed it too.
- **Symptom.** 53200 instead of a spill.
- **Cause.** The number of streams and the size of their chunks followed the pool, not the query's limit, and a stream failed while the spill that it had requested was still running.
- **Fix.** A query has one stream for each 96 MB of its limit, and more only if their measured buffers fit a quarter of it. A chunk's strings take at most 1/32 of the limit. A refused stream [waits](resumed-cursors-lack-memory.md).
- **Cost.** Uncached scans have fewer streams under a limit. Not measured.
- **Test.** `LargeRandomQueryTest.spillsInsteadOfFailingUnderASmallLimit`.
