# Over 1% of small light queries can exceed 3 times their idle latency

- **Found by.** A model that measured isolation.
- **Symptom.** Three of twelve phases [missed the aim](../earlier-measurements.md#light-queries-beside-heavy-ones), with 98.7, 98.9 and 94.0%. Release 05161f3 missed it in two.
- **Cause.** A trace of four workers showed no single one. Of all requests, 0.4% ran too long on a compute thread, often in method entry barriers after a collection; 0.2% waited behind another compute thread, 0.1% behind the collector, and 0.1% for the host. The idle latency itself varied between 1.2 and 3.8 ms with the machine's other work.
- **Tried.** [two](large-light-queries-lose-their-cores.md) [causes](unknown-heavy-statement-starts-in-foreground.md) are fixed. Turning off the foreground threads' floor, and their takeover under contention or starvation, gained nothing.
- **With data three times the memory.** Heaps under 2 GB have [about one pause for each late request](../spill-by-key.md#what-late-light-queries-wait-for).
- **Test.** `regression/hangs/light_queries_exceed_idle_latency.py`, an expected failure. It has 3 million rows, two cores and cold JVMs. Its heavy queries are then small enough to be interactive, and start on the foreground threads. It kept 94% in one run, against 86% and 88% before those fixes. When queries of all tenants could count as light too, it kept 59%.
