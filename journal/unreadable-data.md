# Unreadable files and columns

One corrupt file, or one file with another type for a column, failed the table for all tenants, and the error showed that file's path to each of them.

## Where the failure is raised

| Option | Outcome |
|---|---|
| On the worker, when the value is read | Exact, but a load decodes a column for many tenants at once, so it fails its neighbors. A file without a footer cannot be sent to a worker at all. |
| On the coordinator, from the scan's columns and the file's partition values and statistics | Chosen for all that a footer shows. Workers read such a column as NULL, and no scan that could see those NULLs starts. |

Damaged pages and values that do not fit show only when they are read. A load that meets one falls back to streaming the query's own row groups.

## Which type wins

Widening integer and text to text loses nothing, and DuckDB does so. But one tenant's file would then break `sum(x)` and change `ORDER BY x` for all others.
The first file's type depends on file names. The type of most rows depends on neither, and is the same on every coordinator.

## What the writers showed

`check_writers.py` compares each library's own reading with Sluice's. Its first run found two differences, and a probe of partition names a third:

- Durations were plain integers, in seconds, milliseconds, microseconds or nanoseconds depending on the file, and fastparquet's were times such as `48:00:00`. The unit is only in the writers' own metadata.
- Polars declares 38 digits for every decimal, so two scales had no common type.
- In the C locale the JVM cannot open a path that is not ASCII, and the table failed with an internal error.

## Choices between two wrong answers

- `version-hint.text` can lag behind a commit if its writer crashed, and a later metadata file can be uncommitted. Nothing tells the two apart. The hint wins, and later files are counted as skipped.
- A complete Parquet file named `.tmp` or `.bak` is skipped, because it duplicates rows far more often than it holds the only copy.
- Hudi's and Spark's logs are refused rather than read. A partial reader of a format would return wrong rows for the features that it lacks.
