# A change to a table with very many files is visible late

- **Found by.** The model that measured a [catalog of a million files](../catalog-scale.md).
- **Symptom.** With `--refresh-interval 1s` the bound is 3 s. Six new local files each took 1.0 to 2.0 s beside 30,000 files, and 3.0 to 5.3 s beside 200,000, on three cores of a busy machine. On a mock of S3 whose listing takes 2 s, one took 4.5 to 4.9 s.
- **Cause.** Each refresh lists all files: up to twice on a local disk, and two to four times elsewhere.
- **Open.** S3 offers nothing but listings, and fewer passes give [sets that the table never had](../exact-listings.md). Watches that last between refreshes were rejected there, and were not built since.
- **Test.** `regression/hangs/slow_listing_delays_arrival.py`, which is expected to fail.
