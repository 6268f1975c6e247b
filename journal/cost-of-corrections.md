# Cost of the corrections in 0.3.0

Commit ab44bb69 was compared with commit 4dfcf9c2, alternately, in three runs each on 50 million rows.

```sh
MEMORY=24GB CHECK_LIMIT=50 DURATION=15 bin/compare DATA live heavy
```

| Figure | ab44bb69 | 4dfcf9c2 |
|---|---|---|
| Light queries a second, while files arrive | 19,422 (13,200 to 25,355) | 22,597 (18,601 to 22,601) |
| Heavy queries a minute, one client | 220 (184 to 236) | 248 (232 to 248) |

The medians favor 4dfcf9c2, because the host withheld 298 s of CPU time from the second run of ab44bb69. In the other two rounds, the light rate was 4% and 11% below that of ab44bb69.

Results of type `numeric` with a scale in each value cost more than these workloads show: see the [upgrade steps](../CHANGELOG.md#030).
