# Rebalancing made workers reread their files without end

- **Found by.** A model that measured large clusters. The model that fixed the stalls found the cause.
- **Symptom.** 12 workers of 128 MB on 4 cores read 31 GB of 0.3 GB of files in arrival order within 230 s, and had 10 placement maps. With 8 workers on sorted files, the reads of most rose again with the fifth map.
- **Cause.** In files that mix the tenants, sizes are learned from queries, so each planning moved units, and the next began when its loads had ended. A worker that gains one bucket decodes all unsorted files, and does so alone for a minute after any peer was suspected.
- **Fix.** With the same workers, a map stays for 10 times as long as its loads took, up to 30 minutes. One run on cores that other work shared for most of it then read 14 GB in 220 s, so the totals are not comparable. In its last minute, 4 of the 12 workers read nothing, where one had before.
- **Open.** The others still read, which was not traced. On those saturated cores workers were suspected every few seconds.
- **Cost.** An imbalance can last up to 30 minutes longer after a costly move.
- **Test.** `PlanningPacerTest`, of the rule alone.
