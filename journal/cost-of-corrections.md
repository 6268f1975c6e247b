# Cost of corrections

## Release 0.3.0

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

## Release 0.5.0

Light queries a second in the [production benchmark](../docs/performance.md#the-production-benchmark), in runs that alternated with commit afe598a6. Each row ran on another machine, so only the figures within a row compare.

| Commit | Seed | That commit | afe598a6 | Change of the median | Source reads in `MIXED`, MB; those of afe598a6 |
|---|---|---|---|---|---|
| a9162d6c | 317 | 1,264, 1,130, 1,145 | 1,168, 1,207, 1,384 | -5% | |
| b4bf83ab | 419 | 853, 869, 978 | 885, 977, 825 | -2% | |
| 1f8e3972 | 631 | 843, 981, 1,017 | 1,306, 1,284, 1,309 | -25% | 401 to 497; 81 to 100 |
| ac4de5a1 | 641 | 1,082, 1,242, 1,076 | 1,331, 1,217, 1,359 | -19% | 146 to 647; 87 to 116 |
| 03438f79 | 809 | 1,335, 1,264, 1,262 | 1,371, 1,241, 1,343 | -6% | 70 to 77; 74 to 79 |

No change between the last two rows aimed at speed, so the last may differ only by its seed or machine. The change that cost the rate in the two rows before is not identified. Two candidates lie between the second and the third row: [heavy reads on foreground threads](bugs/low-priority-reads-starve.md), and the [faster verification of bounds](bugs/latency-delays-verification.md).
