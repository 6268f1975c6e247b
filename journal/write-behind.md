# Writing to the disk tier, and keeping it small

## The stall

Every [live run on 16 cores](live-benchmark.md#the-stall) stalled for 8 to 23 s. Loads wrote their records under their claims, and all queued for the log's one writer.

| Option | Outcome |
|---|---|
| Release the claims, then write on the same thread | Kept for loads whose only purpose is the disk tier, where it limits their rate. A query's own load would still occupy its I/O thread. |
| Reserve an extent under the monitor, and write outside it | Not built. Linux serializes buffered writes to one file, and a file that is compacted meanwhile would have holes. With nobody waiting for the writer, it gains nothing. |
| Queue encoded records | Not built: it doubles their memory, and a dropped record of a dictionary breaks its chain. |
| **Queue the segments' keys** | Chosen. The writer encodes whatever is then in memory and not on disk, dictionary first. A dropped entry costs a second decoding and nothing else. |

Queued segments stay pinned up to an eighth of the pool. Three more waits for the writer were hidden: a dictionary's monitor was held while its entries were written, directories were written under the lock that
their readers take, and a read of a just-deleted file took the log's monitor.

On 16 cores, in three alternating live runs, the slowest query took 2.0 to 2.8 s, against 7.4, 8.7 and 1.1 s before. That build had other changes too.

**Two mistakes.** I first ran the writes on the I/O threads at the lowest priority, where the loads of queries can outrun them, and then gave them a thread.
And directories that a scan found without loading any segment were no longer written, so a restarted worker read the tenant column again. A test of restarts found that.

## Dictionaries

Their records were never obsolete, and a dictionary gained one with each save: thirteen reads for a miss on thirteen weekly files, and one more for every merge under arrivals.

- A new record now absorbs the last ones unless they are more than twice as large. With a factor of 4, the log of 200 million rows that were loaded into 2 GB had 7.5 GB instead of 6.0, because files are compacted only when half obsolete.
- A save first checks that the chain is complete, and rewrites what the log has lost.
- Each record has the id of the dictionary that it uses or holds. When deleted groups have freed a sixteenth of the log, a pass over the index drops the dictionaries that no column uses. A deleted table now leaves no file.

In a soak of 20 minutes with 130 faults and replaced files, the worker that was never restarted had medians of 132, 139 and 146 MB on disk by third, within a sawtooth from 100 to 194 MB that ended at 108.
The earlier soak had grown from 136 to 453 MB. A worker that restarted early had 137, 170 and 180 MB. In a second soak, with only network delays as faults, the eight workers' mean was 109, 120 and 119 MB. Twenty minutes cannot exclude a slow growth.

## The default size

It was 4 times the memory, of which loads filled three quarters: exactly the data that the tier is meant for, without any obsolete record. The bound by free space also ignored the
tier's own files, so each restart shrank it. It is now 8 times the memory and a third of the space.
