# Slices: decoding files in arrival order once for all workers

The *source sets* of this entry were later replaced by [manifests and file groups](file-groups.md).

## Problem

In arrival order each row group holds every tenant, and a tenant's rows belong on one worker. Each of N workers therefore decoded
every row group and kept one row in N. Fifty workers would read the data 50 times.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| A row group's owner pushes slices to the tenants' owners | The sender must know the ownership, the columns and each receiver's free memory, and a receiver must find out what never arrived. |
| One worker builds a set's segments and serves them like a disk tier | A set of 16 million rows needs over 1 GB of scratch memory or many passes, and one worker does all the work. |
| One worker for each column of a set | Each needs the tenant and time columns to order the rows, which alone is about twice the data. |
| A loading worker pulls slices from the owner of each part | Chosen. Slices use the set's own row numbers, so a segment is the same however it was read, and any part can fall back to the files. |

Pulling needs the decoded part to stay until the other workers have asked. So parts are cache items that count as free memory, and coordinators
make all workers load a column at about the same time ([cold-loads.md](cold-loads.md)).

Two deadlocks shaped the server. All I/O threads of two workers can wait for each other's slices, so slices are cut on threads of their own. And a
waiting load holds its share of the loader's scratch limit, so parts do not draw on that limit.

Fewer than five workers do not use slices. By estimate, cutting and shipping a value costs about as much as decompressing it three times, and a cold query
could no longer stream. That threshold was not measured.

## What went wrong

Fifty workers with `--profile small` (48 MB pools), 2 million rows in 68 MB of files, 12 clients, on 15 overloaded cores:

| Build | Read |
|---|---|
| A part may take an eighth of the pool, and ends after 131,072 rows | 3,667 MB and rising |
| Half of the pool; ends before 131,072 rows; a failed request tries the next worker; a load that runs alone may use twice the scratch limit | 63 MB |

Two row groups of 100,000 rows formed a part whose strings exceeded the limit, so every worker fell back to the files. The answers were right, and only the
byte counter showed it. The four changes were measured together, and the second run also used C1 alone. It reads less than the files hold because one column is unused.

The first 16 KB of each footer read would have been six times the data for 50 workers on files of 130 KB. A local footer read now starts with 2 KB.

A test on real processes found that new files were not loaded ahead. A column became hot at its third miss, but in arrival order the first load serves all tenants, so
no third miss came.

A new session's list of live sets at first deleted everything else at once. Two coordinators whose copies of the files differ in modification time have different
set ids, so each deleted the other's segments. The sweep now waits for all coordinators' lists and spares open sets.

## Larger data on 50 workers: not solved

| Rows, `--memory` | Megabytes read after each run of 10 s | Files |
|---|---|---|
| 9 million, 160 MB | 201, 562, 661, 809, 908, 915, 915, 915 | 321 MB |
| The same with C1 alone | 200, 328, 626, 645, 689 | 321 MB |
| 20 million, 192 MB | 417, 699, 1,024, 1,070, 1,614, 2,680, 4,911, 5,760, 7,393 | 660 MB |

The roofline is one read of the data. I infer two causes and have confirmed neither:

- With 9 million rows the excess is spread over the workers (none read more than 32 MB), and the pools were about a third full. The first queries took over 30 s on these cores,
  so slice requests probably reached their 10 s timeout in a live worker's queue, and the next worker decoded the same parts. The timeout should count from a worker's last reply.
- With 20 million rows the reads grow with the query rate. The largest tenant's scratch memory for one set probably exceeds half of a 120 MB pool, so its load is refused and each of its
  queries streams. Segments would have to be divided by time.

## Faults

Six workers started cold on 20 million rows under 8 clients. One was paused for 18 s, one killed and restarted, and one paused for 1 s, all while slices were in flight.
No query failed, and all 178 distinct answers matched DuckDB's. With fewer than five workers left they stopped sharing, and read 6.7 times the data. The slowest
query took 31 s, with C1 alone on overloaded cores; without faults, on 3 cores, the slowest cold query took 29 s.
