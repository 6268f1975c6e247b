# Load, then publish

## Problem

If queries see a file as soon as it is listed, all of them miss it at once, on every worker, and each worker reads it.

## Design

The coordinator advises the changed manifests, the workers load them and confirm, and then queries get the snapshot. The delay has a bound that needs no timer: a snapshot is returned only within 1 s of the
last time at which it was seen to be the latest. A paused coordinator therefore cannot serve a held snapshot afterwards.

| Decoding once | Verdict |
|---|---|
| The decoder pushes each owner its rows | Not built. It would have to know every worker's buckets and columns, including tenants that a worker only replicates, and a lost message needs a pull anyway. |
| Pull, one round trip for each column, as [before](slices.md) | 16 round trips for a small file, and every worker reads the footer, which is most of a late file. |
| Pull, with all columns in one request | Chosen. A part carries its row count, so the requesting worker opens nothing. |

## Thread priority

The first live run had 4 of 476 checked answers that were older than the bound of 3 s, with a refresh every second. Arrivals ran on the I/O threads, whose nice value leaves them a tenth of a busy core, and behind merges.
Arrivals and slices got threads of normal priority, and the bound on the delay went from 1.2 s to 1 s. The refresh got its own threads in the same build, so I cannot say what each change gained.

| One node, closed loop | Oldest change that an answer lacked | Answers beyond the bound |
|---|---|---|
| Before | 3.00 s | 4 of 476 |
| After | 1.22 s | 0 of 629 |
