# An hour that fastparquet had written was read as 3.6 ms

- **Found by.** A model that tested the system independently.
- **Cause.** fastparquet declares each duration as TIME in microseconds, but stored `timedelta64[s]` and `[ms]` unscaled. Sluice ignored the unit in the pandas metadata.
- **Wrong guess.** Scaling by that unit alone passes the test with release 2025.12.0, and would make the values of later releases 1,000 times too long. The history of `fastparquet/writer.py` has four behaviors:

  | Releases | Commit | `[ms]` | `[s]` |
  |---|---|---|---|
  | Before 2023.8.0 | | Divided by 1,000: refused | The same |
  | 2023.8.0 to 2026.5.0 | 9995b9d | Unscaled | Unscaled |
  | 2026.9.0 to 2026.11.0 | b5e7921 | Microseconds | Unscaled |
  | Later; none was tagged yet | ffa647b | Microseconds | Microseconds |

- **Fix.** `FastparquetDurations` selects the unit by the type and the release in the metadata. Where it is unknown, a query that reads the column fails with 0A000. Only release 2025.12.0 was run; the others were read.
- **Cost.** A categorical column records no unit, so it is refused now, also if it happens to hold microseconds; [a later fix](categorical-unit-is-ignored.md) found its unit. pandas 3 often infers seconds.
- **Limit.** The metadata has one unit for a file, so rows that were appended in another unit cannot be recognized. [A later fix](appended-durations-are-multiplied.md) refuses these files instead of scaling them.
- **Tests.** `FastparquetDurationsTest`, and `regression/wrong_answers/categorical_timedelta_is_time.py` with the real writer.
