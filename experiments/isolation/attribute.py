#!/usr/bin/env python3
"""Attributes each request of `bench slowdown` that exceeded 3 times its idle latency to a queue.

Usage: attribute.py TRACE_DIRECTORY SAMPLES_FILE [PERF_SCRIPT_OUTPUT]. See README.md.
"""
import bisect, collections, glob, re, sys
import numpy as np

PLAN, ENQUEUE, RUN_START, RUN_END, RESULT, STEP = range(1, 7)
METHODS = ["advance", "addInput", "finishInput", "close"]
directory, samples_file = sys.argv[1:3]
samples = [line.split("\t") for line in open(samples_file).read().splitlines()[1:]]
samples = [(row[0], *map(int, row[1:])) for row in samples]

tables, class_names = [], {}
for path in glob.glob(directory + "/*.events"):
    pid = int(re.search(r"(\d+)\.events", path)[1])
    table = np.fromfile(path, dtype=np.int64).reshape(-1, 4)
    table = table[table[:, 0] >= samples[0][2]]
    tables.append(np.column_stack([table, np.full(len(table), pid)]))
    for names_path in glob.glob(path.replace(".events", ".names")):
        class_names.update({(pid, int(line.split()[0])): line.split()[1] for line in open(names_path)})
events = np.concatenate(tables)
events = events[np.argsort(events[:, 0])]
times = np.ascontiguousarray(events[:, 0])

pauses = []
for path in glob.glob(directory + "/gc-*.log"):
    for match in re.finditer(r'\[(\d+)ns\] Safepoint "(\w+)".*Total: (\d+) ns', open(path).read()):
        pauses.append((int(match[1]) - int(match[3]), int(match[1]), ("client " if "client" in path else "") + match[2]))

# Intervals in which a thread was runnable but not running: (start, end, name, name of the thread that ran last).
kernel_waits, sleeps = collections.defaultdict(list), collections.defaultdict(list)
if len(sys.argv) > 3:
    runnable, sleeping = {}, {}
    for line in open(sys.argv[3]):
        if match := re.search(r"([\d.]+): +sched:sched_waking: comm=.* pid=(\d+)", line):
            now, thread = int(float(match[1]) * 1e9), int(match[2])
            runnable[thread] = (now, "woken")
            if now - (start := sleeping.pop(thread, now)) > 100_000:
                sleeps[thread].append((start, now, "blocked"))
        elif match := re.search(r"([\d.]+):.*prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)", line):
            now = int(float(match[1]) * 1e9)
            shorten = lambda name: re.sub(r"[-#/]?\d.*|-$", "", name)
            runnable.pop(int(match[3]), None)
            if match[4].startswith("R") and match[3] != "0":
                runnable[int(match[3])] = (now, "preempted by " + shorten(match[5]))
            else:
                sleeping[int(match[3])] = now
            start, reason = runnable.pop(int(match[6]), (now, ""))
            if now - start > 100_000:
                reason = "woken behind " + shorten(match[2]) if reason == "woken" else reason
                kernel_waits[int(match[6])].append((start, now, "kernel: %s %s" % (shorten(match[5]), reason)))
network_threads = [tid for tid, waits in kernel_waits.items() if re.search("network|control|java", waits[0][2].split()[1])]


def select_events(start, end):
    return events[bisect.bisect_left(times, start):bisect.bisect_right(times, end)].tolist()


def get_step_name(event):
    return "%s.%s" % (class_names[event[4], (event[3] & 0xFFFF) >> 2], METHODS[event[3] & 3])


def find_overlap(intervals, start, end):
    overlaps = collections.Counter()
    for first, last, name in intervals:
        if first < end and last > start:
            overlaps[name] += min(end, last) - max(start, first)
    return (overlaps.most_common(1)[0][0], sum(overlaps.values())) if overlaps else ("", 0)


def split_request(start, end):
    """Returns the request's intervals as (name, start, end, threads, pid)."""
    intervals, position, state, running, queued_count, pid = [], start, "before the coordinator", set(), 0, 0
    for time, kind, thread, argument, event_pid in select_events(start, end):
        if kind == STEP or (kind in (ENQUEUE, RUN_START, RUN_END) and argument < 16):
            continue
        if kind == PLAN and state != "before the coordinator" or kind == RESULT and state == "before the coordinator":
            continue
        if kind == RUN_END and thread not in running:
            continue
        intervals.append((state, position, time, set(running) | ({thread} if kind == RUN_START else set()), pid))
        position, pid = time, event_pid
        if kind == PLAN:
            state = "coordinator to worker"
        elif kind == RESULT:
            state = "after the coordinator"
            break
        else:
            running.add(thread) if kind == RUN_START else running.discard(thread) if kind == RUN_END else None
            state = "running" if running else "run queue" if kind == ENQUEUE else "after a run"
    intervals.append((state, position, end, set(), pid))
    # The time between two runs was spent in the run queue, unless a wake-up lies between them.
    return [("run queue", *interval[1:]) if interval[0] == "after a run" and interval[3] else interval for interval in intervals]


def attribute_miss(start, end, idle):
    excess = end - start - idle
    name, nanos = find_overlap(pauses, start, end)
    if nanos > excess / 2:
        return "pause: " + name
    causes = collections.Counter()
    for state, first, last, threads, pid in split_request(start, end):
        if state == "running" and len(threads) > 1:
            state = "running in parallel"
        candidates = threads if state.startswith("run") else network_threads
        name, nanos = find_overlap([wait for tid in candidates for wait in kernel_waits.get(tid, ())], first, last)
        if nanos > (last - first) / 2:
            state += ", " + name
        elif state.startswith("running") and find_overlap([sleep for tid in threads for sleep in sleeps[tid]], first, last)[1] > (last - first) / 2:
            state += ", blocked"
        elif state == "run queue":
            steps = [(e[0] - (e[3] >> 16), e[0], get_step_name(e)) for e in select_events(first, last) if e[1] == STEP and e[2] in threads]
            name, nanos = find_overlap(steps, first, last)
            state += ", step " + name if nanos > (last - first) / 2 else ""
        causes[state] += last - first
    if "running" in causes:
        causes["running"] -= idle
    return causes.most_common(1)[0][0]


for heavy_count in sorted({sample[1] for sample in samples}):
    phase = [sample for sample in samples if sample[1] == heavy_count]
    causes = collections.defaultdict(list)
    for _, _, start, latency, idle in phase:
        if latency > 3 * idle:
            causes[attribute_miss(start, start + latency, idle)].append((latency - idle, idle))
    print("%d heavy clients: %d requests, %.2f%% missed" % (heavy_count, len(phase), 100 * sum(map(len, causes.values())) / len(phase)))
    for cause, misses in sorted(causes.items(), key=lambda item: -len(item[1]))[:8]:
        print("  %5.2f%%  late by %6.2f ms, idle %5.2f ms  %s" % (100 * len(misses) / len(phase), *(np.median(misses, axis=0) / 1e6), cause))

print("Steps above 0.3 ms, less pauses and kernel waits: total ms, count, median ms, maximum ms")
durations = collections.defaultdict(list)
for event in events[(events[:, 1] == STEP) & (events[:, 3] >> 16 > 300_000)].tolist():
    start = event[0] - (event[3] >> 16)
    waits = kernel_waits.get(event[2], [])
    waits = waits[bisect.bisect_left(waits, (start,)):bisect.bisect_left(waits, (event[0],))]
    nanos = event[0] - start - find_overlap(waits, start, event[0])[1]
    if nanos > 300_000 and find_overlap(pauses, start, event[0])[1] == 0:
        durations[get_step_name(event)].append(nanos / 1e6)
for name, values in sorted(durations.items(), key=lambda item: -sum(item[1]))[:4]:
    print("  %8.0f %6d %6.2f %7.2f  %s" % (sum(values), len(values), np.median(values), max(values), name))
