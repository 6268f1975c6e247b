# The console's p99 was up to 2.3 times too high

- **Cause.** It interpolated within Prometheus's buckets of 1, 2 and 5, so a p99 just above 20 ms appeared as nearly 50 ms.
- **Fix.** Coordinators count in 20 geometric subdivisions of those buckets. Prometheus still receives the 19 bounds that users' rules name.
- **Rejected.** HdrHistogram: the page subtracts two cumulative samples of each coordinator, and would need a decoder for its format.
- **Test.** `checkPercentiles` in `console.js` compares the page in Chromium with one query's exact latency.
