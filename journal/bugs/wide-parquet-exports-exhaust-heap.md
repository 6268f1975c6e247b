# Wide Parquet exports ended the workers

**Found by.** A model that tested result formats independently. The finder's script is `wide_parquet_exports_exhaust_heap.py`.

**Symptom.** 32 concurrent exports of 1,000 columns ended workers of 256 MB with OutOfMemoryError.

**Cause.** Each column's dictionary writer allocates a slab of 16 kB that it does not report.

**Fix.** 20 kB for each column is reserved before the writers are created, and stays reserved with them. The copies of a finished row group
are reserved first too.

**Cost.** Exports beyond the pool wait or fail with 53200.

**Test.** `ColumnarEncoderTest.reservesWritersOfWideParquetResult`
