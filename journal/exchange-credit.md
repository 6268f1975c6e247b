# Credit, loans and shares of an exchange

## Problem

On 32 machines, the producers of `heavy_page_reach` waited 2,172 s for credit while its consumers waited 3,590 s for data. A machine sent 14 MB/s over a link that carries 205, and 51% of the cores were idle.
A frame had 16 KB, and cost an announcement, a grant and a round trip.

## Reproduction

`ShuffleRateTest` runs the real streams of 32 simulated nodes. Each sends and receives 256 MB on one core, at 5 ns a byte, with a round trip of about 2.2 ms, and stops for up to 100 ms in 11% of its time.
Figures are virtual seconds, as the range of three seeds.

| Protocol; frame and buffer | Only pauses | One node at half speed, and 28 µs at each end of a message | Messages a frame |
|---|---|---|---|
| Announce each frame; 16 KB and 1 MB | 3.47 to 3.57 | 11.8 | 2.9 |
| Windows and loans; the same | 3.25 to 3.36 | 8.3 to 8.7 | 1.2 |
| Announce each frame; 64 KB and 4 MB | 3.25 to 3.32 | 7.2 to 7.4 | 3.0 |
| Windows and loans; the same | 3.25 to 3.32 | 6.4 to 6.6 | 1.3 |

**The first guess was wrong.** Round trips and pauses cost the old protocol only 8%. The waits appear with a slow machine: all others are then 55% idle, their producers without credit and their consumers without data, as measured.
In that column every run ends within 1% of the slow node's own work. No buffer helps against that; only less work on that node does. The cost of a message is estimated from the 21% of the cores that the network took at 14 MB/s.

The credit that light queries waited for was at least in part the acknowledgement of their last frame, which had the same wait reason. It now has its own.

## Changes

| Change | Takes from the slow node |
|---|---|
| A window of credit ahead of the frames | Three of five messages |
| Buffers that grow with the nodes, and are divided only among those in use | Three of four frames. Idle and tiny exchanges no longer shrink the others' buffers. |
| [Codes and packed bits](exchange-codes.md) | Bytes |
| Shares of the hashes by measured speed | Keys, in proportion to its slowdown. Its gain is not measured; the test checks only the proportions. |

A sender also keeps a slow receiver's frames beyond its buffer, which covers pauses. [Deadlocks](../docs/deadlocks.md#credit) has the rules.

In one run on 32 machines, the three heavy queries then took 26, 22 and 21 s instead of 85, 52 and 59, with `heavy_page_reach` at 35 MB/s a machine. That build also had the segment store and the new admission, so the gain is not the exchange's alone.

| Rejected | Why |
|---|---|
| A window from a measured rate and round trip | It needs clocks and pings. Doubling on a stall reaches the same size, and only where the consumer is idle. |
| A fixed window for each stream | 200 streams of 1,000 queries would hold it idle. |
| Spilling a slow receiver's frames | It frees the fast machines sooner, but the query still ends with the slow one. |
| A table from buckets to partitions | It has 100,000 entries for 6,400 partitions, in each attempt. Passing a hash on needs a byte for each worker. |

## What went wrong

The first version counted credit against the receiver's buffer as soon as a frame was announced. If a window covered only a part of that frame, the part filled the buffer, and the rest was never granted.
`ExchangeSimulationTest` hung at its 350th seed. Only credit that a sender can use now counts.

## What remains

A light query on many workers costs each of them five packets: its start, its rows, their acknowledgement, a cancellation and its end. The acknowledgement is what detects a lost last frame.
Without it a worker could end at once and need no cancellation, but the receiver would have to find such a loss, also across a restart of the sender. That is not built.
