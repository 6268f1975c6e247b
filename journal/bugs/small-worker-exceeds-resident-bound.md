# A worker of 128 MB exceeded its resident bound

- **Found by.** A check of clients' records on changing Iceberg tables, with TLS, S3 and faults.
- **Symptom.** One worker peaked at 347 MB against 340.8 MB. Runs of 0.4.0 had 328 to 339 MB.
- **Cause.** Unknown. The heap guard and replaced I/O threads are new, and neither was measured.
- **Fix.** Open, and not attempted.
- **Cost.** None yet.
- **Test.** None. `regression/operation/aot_cache_exceeds_resident_bound.py` measures the same bound, and with `CONTROL=1` does so without the class cache.
