# Listings that are exact

A pass over a directory is not atomic. The rule in [file-versions.md](file-versions.md) published a pass that found only additions, and the union of two passes if removals did not pause
within 500 ms. Both gave sets of files that the table never had.

## With change notifications

On a local disk, a table that changes is listed once under inotify. Each directory is watched before it is read. Then only the paths with events are read again, in rounds that shrink to microseconds,
until no event is pending: the model is the tree at that instant. A new file that is gone before its footer is read needs a further round, unless its writer still had it open. The root and all links,
which can change without an event, are checked afterwards. An overflow of the event queue repeats the pass. A table without changes takes one pass, and no watch.

A snapshot is useless to a query if its newest files are deleted before a worker reads them. If new files were gone by the next refresh twice within five refreshes, a refresh therefore waits up to 0.5 s
for the next compaction, and takes the instant after it.

| Rejected | Why |
|---|---|
| `WatchService` | Its thread reads the events, so a caller cannot tell that none is pending. It keeps 512 events of a directory, and does not report that a file was closed. |
| Watches that last between refreshes | The queue of 16,384 events would need a reader of its own, and links and memory maps need the full pass anyway. |
| Converging on the directories whose times have changed | Finding them takes one status for each directory, over 0.25 s for 10,000 on a busy machine. Times also do not show a file that came and went. |

## Without them

This rule serves S3, network file systems, and tables that exceed the kernel's limit of watches. A pass that finds arrivals chooses a cutoff time. Later passes defer what arrived after it, and must find nothing else. Arrivals therefore never have to pause.
The first pass never chooses the cutoff, because it cannot know what was compacted ahead of it. Within its first 5 s, an update chooses none before the third pass, and accepts a pause only after two passes without a change.

| A pass finds | Then |
|---|---|
| No change | The previous set stands, after one pass. |
| A removal, a replacement or a moved directory | The next pass defers nothing and chooses the cutoff. A compaction's output precedes the removal of its inputs, so that pass has it. |
| A new file from before the cutoff | It is included. Another pass follows, unless a local change time shows that the file preceded this one. |
| A backdated file: a multipart upload, or one that is older than files that preceded it | The next pass chooses a new cutoff. After two such passes, the result is what one pass has found. |
| A listed file that cannot be opened | Another pass tells whether it grows, which is an arrival, or was removed. |
| A local directory that changed meanwhile | Three passes, or 100 ms of them, must agree. If a file was removed twice within 16 passes, it is moving, and no directory may change. |

The local cutoff is the end of the pass. On S3 and network file systems it is the latest modification time that the pass has listed, so no two clocks are compared. S3's times have whole seconds:
under steady arrivals, passes repeat until that second is over. Without modification times, two passes must be equal.

In a local table of 1,000 files or more, later passes read one status for each directory, and the entries of those that changed. Once such a pass is confirmed, a full one checks only that no skipped
file had been overwritten by then. Removals during that check do not matter. The files of a directory that an earlier pass lacked arrive with that directory's last change.

| Rejected | Why |
|---|---|
| A cutoff at the end of the pass that found the removal | Saves a pass, but an output that the pass missed and that is then renamed gets a later time, and its rows are lost. |
| Listing again only the directories that changed, with no last check | Misses a file that is overwritten in place before another is deleted. |

### Cost

A refresh that finds arrivals takes three passes instead of one, and at least four if they never pause. With passes of over 5 s, that is two and three. Removals must pause for two passes, which are short only on a local disk. If they never do, the previous snapshot
serves until it expires, and queries then fail with 72000 where the union used to serve.

The last check delays a snapshot by one full pass, so files that live for less time are gone before a worker can load them. In a table of 30,000 files on four shared cores, one tenant got 50 files a second,
and was queried for 40 s. These are single runs:

| Its files were compacted every | Former rule | This rule |
|---|---|---|
| 1 s | Not run | 966 queries, no error |
| 0.2 s | 472 queries, no error | 3 queries, all 58P01 after their retries |

Leaving the check out would serve that case, but could publish a set that the table never had.

## What no listing can show

**Both copies during a compaction.** Take two histories. In one, a writer adds `c.parquet` with the rows of `a.parquet` and `b.parquet`, and will delete those later. In the other, it adds
`c.parquet` with new events that equal the old ones, as a replayed or duplicated batch does, and deletes nothing. Until the first deletion, the directory has the same names, bytes and times in both.
A reader is a function of what it can observe, so it gives both the same answer, yet the second history needs the doubled count. Waiting does not help: the deletion may come at any time, and an arrival must be
visible within the refresh interval. The writer has to state its intent, by an Iceberg commit or by swapping a directory in one rename.

Each argument below gives two histories with the same replies and no common set of files. A reader that must publish something new is then wrong in one.
S3 answers a page of keys at a time, and tells neither of deleted keys nor of the time at which a key appeared.

**A file that no pass sees.** Let the table have two pages, and let the writer take one step before each request of the reader:

| History | Step `k` |
|---|---|
| A | Adds `g(k)`, and adds `c(k-1)`. |
| B | Adds `f(k)` on the page that is not requested, adds `g(k)`, adds `c(k-1)` with the rows of `f(k-1)`, and deletes `f(k-1)`. |

If the same page is requested twice, B moves `f` to the other page's range beforehand, so no reply has any `f`. Every set of B after the first step has an `f`, and no set of A has one.
A has only arrivals, so the reader must publish them, and that set never existed in B. It lacks the rows of one `f`, and has the later `g`. This needs a file that lives for less than one pass.
`regression/wrong_answers/s3_short_lived_files_are_missed.py` is history B. A directory that is renamed into a table on a network file system and modified within the same pass is ordered by that modification, for the same reason.

**The order of multipart uploads.** Their time is that of their start. Between two requests for the first page, `a` completes on it, and `z` completes on the second page, which is requested in between. In one history `a` precedes `z`, and in the
other it follows that request. Only the sets with both or neither are common to them. If such pairs overlap without a pause, no set is, unless a single page has all arrivals.
Sluice then publishes what one pass has found, which can lack an upload that completed during that pass. `regression/wrong_answers/s3_multipart_order_is_lost_across_pages.py` shows it.
Failing with 72000 instead would refuse each large table of a streaming writer.

**Removals that never pause.** A listing of S3 tells that a key was gone when its page was read, but not since when. Let a writer add `x` and delete `y`, on different pages, between two passes. Both orders give the same replies,
and one history has the set with both keys and the other the set with neither. Only the set after both changes is certain, and only if nothing else was removed meanwhile. If every pass overlaps a removal, no set is.
Requesting pages more often only narrows the time in which the order is unknown to that of one request. S3 does not promise that even one page is atomic.
`regression/errors/s3_nonstop_removals_fail_whole_table.py` shows the 72000.

What is certain is each file that no pass found removed, with the arrivals up to a cutoff. So a refresh that has timed out builds a partial snapshot, in which the removed files are unreadable with 72000.
A query whose conditions exclude their partition directories has the exact answer of that instant. The partial snapshot serves only once the last exact one has expired.
Any other query waits for up to four refreshes of at most 5 s, in case the compaction has moved on to other partitions.
