# Where the time goes on 32 machines, with the segment store

## Questions

One machine cannot show these, because its processes share cores, memory bandwidth and a network without latency.

1. Does admission on the coordinator keep the rate under overload, where [release 0.5.0](scale-of-release-0.5.md) fell from 200 to 117 queries a second?
2. How long do 32 workers take to index 124 GB into the segment store, and what do they wait for?
3. Which reasons make up the critical path of the slowest light queries, and of the heavy ones?
