# An infinite timestamp in milliseconds was reported as corrupt

- **Found by.** A model that tested the system independently.
- **Symptom.** XX001 with `long overflow` for DuckDB's `'infinity'::TIMESTAMP_MS`.
- **Cause.** The value was multiplied by 1,000 like any other.
- **Fix.** The infinities keep their number, and any other overflow is 22003. The largest value in nanoseconds stays 2262-04-11, which pandas writes as `Timestamp.max`.
- **Cost.** None.
- **Test.** `FooterParserTest.readsInfiniteTimestampsInMilliseconds`.
- **Nanoseconds.** DuckDB's `'infinity'::TIMESTAMP_NS` is that same number. Parquet's specification says that "every possible `int64` number represents a valid timestamp", and PyArrow also reads 2262-04-11.
