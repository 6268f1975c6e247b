# A categorical timedelta of fastparquet was a time of day

- **Found by.** A model that tested the system independently.
- **Symptom.** The column had the type `time`, and -1 s printed as `00:00:01`.
- **Cause.** fastparquet stores a duration as TIME in microseconds. Sluice recognized it by `timedelta64` in the pandas metadata, which for a categorical column names only the type of the codes.
- **Fix.** A categorical TIME column in microseconds is an interval if fastparquet created the metadata. That writer refuses `datetime.time` values. The disk tier's format version is raised, so an upgraded node reloads its cache. The pandas metadata of files with a categorical column is now parsed, which was not timed.
- **Limit.** For categories of `timedelta64[s]`, fastparquet 2025.12.0 stores the seconds as microseconds and records no unit. Such columns are therefore [refused now](fastparquet-timedelta-is-not-scaled.md).
- **Test.** `regression/wrong_answers/categorical_timedelta_is_time.py`.
