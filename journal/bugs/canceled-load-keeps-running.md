# The load of a canceled query ran on for 20 s

- **Symptom.** A query of 100 uncached JSON paths timed out after 1 s. A core stayed busy for 20 s, and other tenants' misses in that file group waited for its claim.
- **Fix.** A load belongs to the scan that started it. From 1 s after that scan has closed, it ends after the column that it is decoding, and keeps the finished ones.
  A scan that waited for the claim already starts its own load of whatever it still lacks.
- **Rejected.** Counting waiters keeps the load alive for a scan that needs another column, which is the reported case. Aborting within a column would never cache
  a column that takes longer than `statement_timeout`. Without the second of grace, each lost hedge would leave its worker partly cold.
- **Limit.** The columns of one extract request are decoded together, and a peer finishes a request that it has received.
- **Test.** `CanceledLoadTest`.
