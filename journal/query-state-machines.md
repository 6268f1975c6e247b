# State machines, tenant slots and queries that kill workers

## Problem

With `--tenant-concurrency` 2 and a worker that paused for 600 ms, all 20 queries of a tenant ran, and of 100 queries 58 hung with no timeout. The supervisor kept its state in three
booleans and one timer, which served the queue timeout, the wait for a worker, the backoff and the hedge of a cold worker. A hedge skipped the tenant's slot, which belonged to the
attempt, and its start cancelled the queue timeout of the attempt that still waited. The simulator missed both, because it drew no tenant limits.

## Design

A query, its supervisor and each attempt have an enum of states with a table of transitions. Each timeout has its own timer, which the exit from its state cancels. The slot belongs to the query.

The simulator now draws weights, concurrency limits, memory limits and bursts of up to 60 queries, and samples the running queries of each tenant. On the old code it fails 4 of the first 1,000 seeds, from seed 147 on. The new code passes 100,000.

## Who counts a tenant's slots

| Option | Verdict |
|---|---|
| The first owner among the workers that are not suspected, as before | A pause of 300 ms moves the count to a worker that starts from zero, so the limit doubles. |
| The same, and running queries claim their slots again at the new owner | Not built. It is exact for one coordinator, but another may not suspect the worker at all. |
| Suspicion changes nothing; a join, drain or eviction moves held slots at once and requests after a delay | Chosen. A limited tenant's new queries wait for a silent owner until it is evicted. |
| Consensus among coordinators | Not built. It would be the only such state, and a minority side would have to refuse queries. |

The first delay was 0.5 s for every change. Seed 65579 exceeded the limit after a silent crash: coordinators probe an idle worker up to a second apart, and so evict it as far apart. The delay is now 1.5 s while a worker is suspected.
Seed 1010558 then lost all workers. The first to return was treated as the first of a new cluster, which needs no delay.

## A query that was running on two workers when they died

Retries of one window query had killed six workers in turn. Running the third attempt alone on a worker would still kill that worker, and would first have to drain it, so the query fails instead.
The error is retryable, because the queries that merely shared both workers get it too.

Counting every lost session would fail too many of those, so three kinds do not count:

| Loss | How it is recognized |
|---|---|
| The worker was dead before the start message | It is reported within 20 ms of that |
| Only the connection was lost, as after a pause of the coordinator | The same incarnation joins again within 2 s |
| The attempt was parked | The worker answered probes for 0.5 s without reporting it |

The last took two wrong guesses. "The client has no demand" fails when the client resumes just as the workers die. "No CPU time was reported" would excuse the very queries in question, whose one long step
is charged only when it ends. A worker therefore reports every attempt that is not stalled.
