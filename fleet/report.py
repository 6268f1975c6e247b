#!/usr/bin/env python3
"""Prints where the time went in the fill and in each phase. Each argument is the output directory of one machine."""

import csv
import gzip
import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

Sample = dict[str, float]
directories = [Path(argument) for argument in sys.argv[1:]]


def read_samples(role: str) -> dict[str, list[Sample]]:
    """Returns each machine's samples. One that lacks the node's counters has their previous values."""
    samples = {}
    for path in (directory / f"{role}.jsonl" for directory in directories if (directory / f"{role}.jsonl").exists()):
        latest: Sample = {}
        samples[str(path.parent)] = [latest := latest | json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
    return samples


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def format_spread(values: list[float]) -> str:
    return " / ".join(f"{get_percentile(values, share):.4g}" for share in (0, 0.5, 0.9, 1))


def compute_deltas(samples: list[Sample], start_time: float, end_time: float) -> Counter[str]:
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (start_time, end_time))
    return Counter({name: max(0, value - first.get(name, 0)) for name, value in last.items()})


def print_machines(label: str, samples: dict[str, list[Sample]], start_time: float, end_time: float) -> None:
    deltas = [delta for node_samples in samples.values() if (delta := compute_deltas(node_samples, start_time, end_time))["time"]]
    if not deltas:
        return
    total = sum(deltas, Counter())
    core_seconds = sum(total[name] for name in ("busy", "idle", "iowait", "steal"))
    total["outside_node"] = total["busy"] - sum(value for name, value in total.items() if name.startswith("cpu_"))
    print(f"  {label}, % of cores:", *(f"{name.removeprefix('cpu_')}={100 * value / core_seconds:.1f}" for name, value in sorted(total.items())
                                       if name.startswith("cpu_") or name in ("outside_node", "idle", "iowait", "steal", "query_waits_for_core")))
    print("    busy % (min / median / 90% / max):", format_spread([100 * delta["busy"] / (delta["busy"] + delta["idle"] + delta["iowait"]) for delta in deltas]))
    print("    MB/s for each machine:", *(f"{name}={value / total['time'] / 1e6:.1f}" for name, value in sorted(total.items())
                                          if name.endswith(("_bytes_total", "read_bytes", "write_bytes", "sent_bytes"))))
    print("    counts:", *(f"{name}={value:.3g}" for name, value in sorted(total.items()) if name.endswith("_total") and "bytes" not in name))


def print_fill(workers: dict[str, list[Sample]], stores: dict[str, list[Sample]]) -> None:
    start_time = min(sample["time"] for samples in workers.values() for sample in samples if sample.get("storage_read_bytes_total"))
    ends = {name: next((sample["time"] - start_time for sample in samples if sample.get("fill_percent") == 100 and sample["time"] > start_time + 30
                        and sample.get("disk_cache_bytes", 0) > 0.7 * samples[-1].get("disk_cache_bytes", 0)), float("inf")) for name, samples in workers.items()}
    end_time = start_time + min(get_percentile(list(ends.values()), 0.9), 1e6)
    print(f"FILL from time={start_time:.0f}: seconds (first / half / 90% / last):", format_spread(list(ends.values())))
    print("  source GB up to 90%:", round(sum(compute_deltas(samples, start_time, end_time)["storage_read_bytes_total"] for samples in workers.values()) / 1e9, 1),
          " tier GB:", format_spread([samples[-1].get("disk_cache_bytes", 0) / 1e9 for samples in workers.values()]),
          " last:", *(f"{name}={ends[name]:.0f}s" for name in sorted(ends, key=ends.__getitem__)[-4:]))
    print_machines("workers", workers, start_time, end_time)
    print_machines("stores", stores, start_time, end_time)


def print_indexing(coordinator: list[Sample], workers: dict[str, list[Sample]], stores: dict[str, list[Sample]]) -> None:
    """Prints how the segment store filled, until the backlog was under a hundredth of the rows."""
    samples = [sample for sample in coordinator if "table_unindexed_rows" in sample]
    start = max(samples, key=lambda sample: sample["table_unindexed_rows"])
    samples = [sample for sample in samples if sample["time"] >= start["time"]]
    end_time = start["time"]
    for label, names in (("INDEXING", ["table_unindexed_rows"]), ("COMPACTION", ["table_unindexed_rows", "table_uncompacted_rows"])):
        times = [next((sample["time"] for sample in samples if sum(sample[name] for name in names) <= share * start["table_unindexed_rows"]),
                      samples[-1]["time"]) for share in (0.5, 0.1, 0.01)]
        print(f"{label} from time={start['time']:.0f}: seconds (half / 90% / 99% of the rows):", *(f"{time - start['time']:.0f}" for time in times))
        print_machines("workers", workers, end_time, times[-1])
        print_machines("stores", stores, end_time, times[-1])
        end_time = times[-1]


def print_queries(label: str, queries: list[dict[str, str]], seconds: float) -> None:
    def get_values(column: str) -> list[float]:
        return [float(query[column]) for query in queries]

    latencies = get_values("elapsed_millis")
    print(f"  {label:<20} {len(queries) / seconds:9.2f}/s ms p50/p90/p99/max:", *(f"{get_percentile(latencies, share):.0f}" for share in (0.5, 0.9, 0.99, 1)),
          f" over_1s={100 * sum(latency > 1000 for latency in latencies) / len(queries):.1f}% mean:",
          *(f"{column}={statistics.fmean(get_values(column)):.3g}" for column in ("elapsed_millis", "queued_millis", "cpu_millis", "scanned_row_count", "attempt_count")))
    waits: Counter[str] = Counter()
    for query in queries:
        waits.update({reason: float(millis) for reason, millis in (pair.split("=") for pair in query["wait_millis"].split())})
    print(f"  {'':<20} % of the critical path:", *(f"{reason}={100 * millis / waits.total():.0f}" for reason, millis in waits.most_common(6) if millis))


def print_phase(queries: list[dict[str, str]], seconds: float) -> None:
    groups = defaultdict(list)
    light_queries = sorted((query for query in queries if not query["name"].startswith("heavy")), key=lambda query: float(query["elapsed_millis"]))
    for query in queries:
        groups[query["name"]].append(query)
        if not query["name"].startswith("heavy"):
            groups[f"rows<1e{max(5, len(query['scanned_row_count'])):02}"].append(query)
    for label, group in [("light", light_queries), ("slowest 1%", light_queries[len(light_queries) * 99 // 100:]), *sorted(groups.items())]:
        if group:
            print_queries(label, group, seconds)
    print("  slowest workers of the slowest 1%:", Counter(query["slowest_worker_id"] for query in light_queries[len(light_queries) * 99 // 100:]).most_common(5))
    print("  sqlstates:", dict(Counter(query["sqlstate"] for query in queries)))


def main() -> None:
    workers, coordinators, stores = map(read_samples, ("worker", "coordinator", "store"))
    queries = [query for directory in directories for path in directory.glob("queries.tsv.gz") for query in csv.DictReader(gzip.open(path, "rt"), delimiter="\t")]
    phases = {name: (int(start), int(end)) for directory in directories for path in directory.glob("phases.txt")
              for name, start, end in map(str.split, path.read_text().splitlines())}
    coordinator = next(iter(coordinators.values()))
    if any(sample.get("table_unindexed_rows") for sample in coordinator):
        print_indexing(coordinator, workers, stores)
    elif any(samples[-1].get("storage_read_bytes_total") for samples in workers.values()):
        print_fill(workers, stores)
    for name, (start_time, end_time) in phases.items():
        print(f"\n{name} from time={start_time} for {end_time - start_time} s; queries that ended in it, as the coordinators timed them")
        print_machines("workers", workers, start_time, end_time)
        print_machines("coordinators", coordinators, start_time, end_time)
        print_machines("stores", stores, start_time, end_time)
        print_phase([query for query in queries if start_time <= float(query["time"]) <= end_time], end_time - start_time)


main()
