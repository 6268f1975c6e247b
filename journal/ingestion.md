# Committing ingested rows exactly once

Sluice could not take an event: a team first had to run a stream writer, a catalog and a compactor. Ingested rows are the first
data that cannot be recomputed, so the design starts from the faults: several coordinators commit at once, any of them can pause
for any time at any instruction, the store can apply a request and lose its reply or deliver it late, and power can fail.
No safety argument below uses a clock or a lease. `--ingest` is off by default, because without it a node never writes to its data.

## The stored form (`sluice.format-version` = 1)

An Iceberg table of format 2, unpartitioned, with these additions. `TableFormat` and `KeyRun` define them.

| Part | Purpose |
|---|---|
| `sluice.format-version` | Only tables with a known value are written. |
| `sluice.time-field-id`, `sluice.json-field-ids`, `sluice.idempotency-window-seconds` | Settings, by field id so that a rename keeps them |
| `sluice.idempotency-runs`, `_sluice/keys/` | The idempotency keys |
| `sluice.file-floor`, and names `sSEQUENCE-TABLE-...` in `data/`, `manifests/` and `_sluice/keys/` | Fence the removal of orphans |
| `_sluice/floor-UUID/N` | Without a catalog: fences the removal of old metadata files |

## One version after another

Without a catalog, the exclusive creation of `vN.metadata.json` commits: `link(2)`, or a PUT with `If-None-Match`. Readers list that
directory, so at five commits a second old versions must go. That frees their names, and a paused writer could create one again and
acknowledge a commit that nobody reads.

| Option | Why not |
|---|---|
| Delete after a long time | A longer pause loses rows. |
| Leave an empty file for each version | The listing grows by 400,000 names a day. |
| Delete in order, and check that the predecessor is unchanged | The retried PUT of a second paused writer restores the predecessor. |
| **Raise a durable floor before deleting; read it after each creation and each read** | Chosen. It costs one small listing each time. |

A version that another process has linked may not be durable yet, and a duplicate's reply would rely on it. So a reader of a new
version syncs the directory. A server that ignores `If-None-Match` is found by a probe and refused.

## Lost replies

Iceberg's library deletes an attempt's manifests when a commit fails with a conflict. A conflict is also the answer to the
retransmission of a commit that succeeded, so the library gets a file access that ignores deletions, and builds each version in
memory. The outcome of a failed attempt is then read from the table: only one snapshot ever gets a sequence number. The first
design stored an id of each attempt with the keys, whose expiry would have made the deletion of files depend on clocks.

## Idempotency keys

| Option | Why not |
|---|---|
| Keys in snapshot summaries | A window of a day would keep 400,000 snapshots, and any engine may expire them. |
| Keys in a table property | The metadata grows with the rate of requests. |
| One file for each key | It is not atomic with the rows. |
| **Sorted immutable runs, listed in a property** | Chosen. The list changes in the commit of the rows, and survives other engines' commits. |

A coordinator holds 4 bytes of each key, and reads a record only on a match. Runs merge up to 32,768 records, and expire whole.
A record has a hash of the content, so a client that reuses a key gets an error instead of losing the second batch.

## Parsing

Values go through the parser of SQL literals, so each type has one syntax. Three of PostgreSQL's rules would store a guess: month
before day, digits as a date, and dropping the offset of a `timestamp`. The first two are errors, and the third converts to UTC.
Arrow's Java reader needs `--add-opens` and memory outside the pool, so the IPC messages are read directly. `parquet-hadoop` writes
the files without Hadoop, and its `created_by` is one whose statistics queries trust.

## Removing files

Iceberg's usual rule deletes an unreferenced file once it is three days old. A writer that pauses between its data file and its
commit for longer would then commit a missing file, and the rule needs the store's clock. Here each file's name has the table's next
sequence number at the time of its write. A sweep commits `sluice.file-floor`, and no later commit adds a file below it: a paused
writer sees the floor in the version that it replaces, and writes its file again. A catalog checks only the branch's head, so the
floor comes with an empty snapshot. A file that is unused and below the floor is deleted one sweep later; that delay only protects
running queries. Files of other engines never match the names, and stay.

Every coordinator may compact. A lease would need fencing, whereas a rewrite's commit already fails if an input is gone. A hint in
`sluice.maintainer` saves the wasted work. Compaction sorts in memory, so the coordinator's memory bounds a file's size.

## The history check

`ingestion_history_under_faults.py` signals a coordinator just before or after one of its commits takes effect, because a signal at
a random time rarely hits one. Runs of 3 to 9 minutes on a directory, an S3 mock, SeaweedFS and a catalog mock lost, repeated and split
no batch. They had pauses across 66 and 130 commits, pauses of 60 s in a rewrite's commit, and a deletion delay of 2 s.

No power was cut. Instead, `strace` recorded two nodes that both got each of 89 batches, and a replay counted only synced content and
synced directory entries as durable. Each of 95 commits was linked after its files were durable, each of 178 replies followed a durable
version with its rows, and none of 497 deletions hit a file of the durable version or a later one. Removing any of four kinds of
`fsync` from the trace made the replay fail.

## Speed

One coordinator (`--threads 1 --memory 2GB`) on a local directory takes the dashboard's events as JSON Lines, 340 bytes a row, from 8 clients
in keyed batches of 10,000. All its threads are on one core, so the figures include compaction, refreshes, the collector and the compiler.
The machine's other cores were saturated (load 45 to 90), and the versions were not run alternately, so the steps are only indications.

| Version | Rows a second |
|---|---|
| Each row written across all columns from its chunk, ZSTD; warmed up on the one core | 68,000 and 71,000 |
| Columns gathered and written in blocks, JSON names matched by position; warmed up on the one core | 47,000 and 33,000, with a sweep every 20 s |
| The same, warmed up on three cores | 98,000, 72,000 and 88,000 |
| Snappy for appends, where ZSTD had taken a quarter of a commit; warmed up on three cores | 115,000, 104,000 and 104,000 |

A process that starts on one core stays below 50,000 for its first half minute. At 20,000 rows a second on three cores, a probe's row was
in the same coordinator's queries after 0.27 s at the median and 0.62 s at p99 (106 probes), and after up to 5.7 s in the first 35 s
of the process. S3, a second coordinator, and an hour of commits were not measured.

A node of 128 MB without `--ingest` loads two classes of the module. Its resident memory (120 to 122 MB) and the CPU time of its start
are the same with and without the two new libraries.
