# Strings cross an exchange as codes

## Problem

Two queries that shuffle their rows ran at 21% of their rate when they had 64 partitions on four workers instead of one. Strings were decoded at a node's boundary.
The exchange itself had only 31% of the profile, with the network. Most of the rest was its consumers, which hashed, compared, stored and sorted strings where one instance has codes.

## Options

A consumer stays on codes only while all its batches have one dictionary. Sending each stream's own codes would save bytes, and leave that cost.

| Option | Verdict |
|---|---|
| A dictionary in each frame | No state, but frequent strings are sent and hashed again for every frame. |
| Each source dictionary whole, before its rows | 500 KB for each of 200 streams, however few rows follow. The union is unknown until the last producer starts. |
| Hold all rows until the dictionary is final | No change to consumers, but no pipelining, and a cliff at the memory limit. |
| One dictionary object that is filled in place | An operator that evaluates all entries at once would be wrong without any sign. |
| One growing dictionary on each node, in immutable versions | Chosen. An operator that does not know versions sees a change of dictionary, and is slower but right. |

Hash tables, dense tables, sorts, windows and spools accept later versions. The consumer's thread adds a stream's entries, because the network thread must not wait for a lock that an idle-priority thread holds.
Rows that arrive flat are encoded too, so that one sender does not turn a consumer to strings.

## Results

The two queries cover 0.8 to 3.3 million rows. Four workers of two threads, the coordinator and the clients shared four cores, with reuse off. Each figure is one run of 10 to 15 s, and the runs of the two builds were not alternated. Answers were not checked in them; in a later run, 12 sampled answers equaled DuckDB's.

| | Release 0.5.0, 4 clients | After, 8 clients |
|---|---|---|
| One partition: queries a second; CPU ms a query | 6.1; 583 | 7.3; 533 |
| 64 partitions | 1.29; 2,182 | 3.88; 1,005 |
| Ratio of the rates | 21% | **53%** |
| MB and messages a query | 67; 1,039 | 23; 375 |

The first run with 64 partitions had 24% of idle cores; by CPU time the ratios are 27% and 53%. The aim is 60%.

| Percent of the profile after | |
|---|---|
| Final and partial aggregation | 24 |
| Sorting by partition, packing and unpacking rows | 23 |
| Adding and sending dictionary entries | 9 |
| Collector and compilers | 16 |
| Sort and window | 8 |
| Network threads | 8 |

A stream carries about 100,000 rows and 17,000 entries here, so entries are still a large part. Two later changes, which allocate less and gather by column, are not in these figures.
Three alternated pairs with them, at a load average of 50 to 70, gave ratios of 90, 39 and 64%, which decide nothing.

## What went wrong

- `lag` decoded its first batches, because adding a NULL to a large dictionary seemed too costly, and one flat batch turned the next aggregation to strings. NULL now always has code 0.
- `IS NOT NULL` copied 20,000 strings in each of 64 instances, to build a table by code.
- Entries that other nodes had sent made a node's own rows look unique, which ended their codes.
- The instances of a node merged their partial tables although those had hardly reduced their rows. That took 5% of the profile.
