# Durations that fastparquet had appended were multiplied by a million

- **Found by.** A model that tested the system independently.
- **Symptom.** 90 s was read as 25,000 hours. The dataset's first batch had the type `timedelta64[s]`, and the second `timedelta64[ns]`.
- **Cause.** An append copies the pandas metadata of the first batch, and Sluice [scaled](fastparquet-timedelta-is-not-scaled.md) all rows by its unit.
- **Fix.** No value is scaled by that metadata. If it shows that the writer has stored another unit than the Parquet schema declares, reading the column fails with 0A000 and both units.
- **Same kind.** Releases 2025.12.0 to 2026.11.0 divide `datetime64[s]` by 1,000 where they should multiply, so 2024 was read as 1970. That is refused too. Release 2025.12.0 was run, and the others were read.
  The metadata of a top-level column also applied to a struct's member of the same name, which turned a time into an interval. `PandasColumns` now sees only top-level columns.
- **Cost.** Files in seconds or milliseconds that were never appended to are refused as well: a dataset's appended file cannot be told from them.
- **No fix is possible for the opposite order.** Appending 90 s as `timedelta64[s]` to a column of `timedelta64[ns]` gives the same bytes, by MD5, as appending 90 microseconds as `timedelta64[ns]`. The file declares and holds 90 microseconds. Only refusing every duration of fastparquet would avoid that reading. `regression/wrong_answers/appended_seconds_are_read_as_microseconds.py` is the expected failure.
- **Tests.** `FastparquetDurationsTest` and `regression/wrong_answers/appended_durations_are_multiplied.py`.
