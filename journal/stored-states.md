# Stored and precomputed states

## Problem

States were only in memory, and were computed only at a span's second request. After a restart, a failover, a rewrite or a jump of the window, a refresh scanned most of its rows.
A state with few groups takes about 840 bytes, so a window of 20 spans needs 17 KB of reads, where its 3.6 million rows take about 27 MB.

## Decisions

The alternatives were reasoned about, not built.

| Question | Choice | Alternative |
|---|---|---|
| The bound on disk | A second log with an eighth of the tier | In the columns' log, states would displace columns, whose loss costs a decode. |
| The second owner | It gets the fragment, and computes its own states | Copies need equal groups and codes on both owners. |
| Finding new segments | A poll of the table's covers | Hooks in every kind of load, merge and deferred write |
| The bound on CPU time | A credit of a sixteenth of the reused rows | A request count ignores the size of the table. |
| Joins | Only the states below the join are stored | A record is erased with its facts, so it would keep deleted values of the dimension. |
| Changed functions | The key includes the jars' names, sizes and times, and the JDK's version | A version constant is easily forgotten. |

A located run admitted whole columns into memory, which made a first refresh read all its rows even with states. It now does so only if recent executions scanned more rows than states covered.

**A wrong guess.** The first version looked for segments in bucket directories, and waited for columns to become hot. One tenant that is loaded from sorted files showed no precomputation, and its second owner had no rows.
The poll now also looks at resident segments, and reports the columns as hot. The first case below has not been repeated with that change.

## The audit of the key

The code was reverted once as unchecked. Reading the key again found one wrong answer.

| A state depends on | The key has |
|---|---|
| The table, its shard, its time column and the files' versions | The group's id |
| The tenant | The segment's key, in full. Rows that a tenant filter selects from a shared segment are never stored. |
| The tenants of a shared segment | **Nothing, at first.** A merge keeps a small tenant separate and a load does not, so one group can have two such segments. `StateRecordsTest` failed until their hash was added. |
| Deleted rows | The mask's hash |
| The schema | Each column's id, and the types in the plan's digest |
| Dictionary codes | A checkpoint in the record, which a later generation lacks |
| The time zone, its rules and `extra_float_digits` | The settings and the JDK's version, in the digest |

The regression script's failure after a failover had two causes. Its wait ended after a quiet period, and now ends at a count of precomputed rows. Its rewrite showed old and new files together,
which were then merged, so any count was reached early; it now replaces one file. A guess that was no cause, but a gap: a table's first scan took no run before its cover was open.

A fragment's records carry its tag in the field of a dictionary id, and its label is that "dictionary". So the index gives the sizes for `system.partial_results` after a restart, with no ledger, and the label is erased with the last state.

## Results

`regression/hangs/first_refresh_scans_all_rows.py`: two workers on one core, 3.6 million rows in a window that no earlier query had. One run.

| First refresh after | Scanned rows | Reused rows | CPU ms |
|---|---|---|---|
| The first load, before that change | 2,125,440 | 1,474,560 | 157 |
| A rewrite of all files, once states were stored | 61,056 | 3,538,944 | 21 |
| A kill of the first owner | 61,056 | 3,538,944 | 1,124 |
| A restart of both workers | 192,128 | 3,407,872 | 67 |

The failover's time was not profiled; that worker had just started. In an earlier run beside a compiler on the same cores, four of the five refreshes scanned over 2 million rows.

| `rolling-windows` before this change: 40 million rows, 2 cores, one run each | Queries a second |
|---|---|
| 0d8e8795 | 1,712 |
| Reuse on | 2,920 |
| Reuse off | 1,043 |

Its profile: merging 34%, of which the base state 19% and planning 4%; other operators and results 30%; the protocol and the coordinator 12%; scans 8%. `LIKE` on the edges' states took 3%,
so they are no longer filtered when a base state's results are. That was not timed alone.

## Remaining distance

- [Later work](whole-windows.md) has the measurements under memory pressure.
- Locating a segment reads its columns' heads, about 20 bytes for 2,048 rows each. That still follows the rows.
- A plan's parallelism follows its estimated rows, not those that it scans.
- No state serves a fragment with fewer keys or coarser buckets, and percentiles have no states.
