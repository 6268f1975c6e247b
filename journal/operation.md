# Operating the whole cluster

With two coordinators under load, the console could not find a runaway query, a failed query or the busiest tenant. It showed one coordinator, summed tenants over
the last 256 queries, and had stage figures only after a query had ended.

## Pull, not push

Coordinators could gossip their state, or workers could add stage profiles to each heartbeat. Both cost all the time: 1,280 attempts on each of 200 workers, ten times a second.
Instead a coordinator asks its peers, and the workers of one query, when someone looks (`RemoteCalls`). Neither alternative was built.

Medians of 60 requests to two coordinators at 400 queries/s, with 2,100 recent tenants, on shared cores:

| Request | Time | Size |
|---|---|---|
| `/v1/status` | 22 ms | 89 kB |
| The same with a search that matches nothing | 19 ms | 7 kB |
| `/metrics`, with seven series for each tenant | 13 ms | 778 kB |

That is too long for a network thread, so reports and metrics each have a thread. The queries are the smaller part; the peers send every
tenant, because a top 20 of each could miss a tenant that is 21st everywhere.

Reports first ran on the planning threads, past their fair queues. That was a mistake: one tenant with 300 connections that read `system.queries` (statements of 6 kB) delayed
everyone's planning. Now each tenant's inspections run one at a time, and waiting rows count toward its queue. Single runs on shared cores, with 60 new statements of another user:

| | Their median, idle | During the flood | Their maximum | `/v1/status`, 5 requests | The flood's queries/s |
|---|---|---|---|---|---|
| On the planning threads | 5.0 ms | 193 ms | 1,052 ms | 75 to 1,284 ms | 68 |
| Own thread, one at a time | 6.4 ms | 6.4 ms | 34 ms | 11 to 99 ms | 70 |

An error for a missing coordinator would fit "complete or an error", but would take the tables away when they are needed most. They have a row that names it, and a warning
for statements whose filter drops that row. Lost nodes have a table of their own, because programs count the rows of `system.nodes` to wait for a worker.

## History

A longer ring only delays the loss: at 5,000 errors a second, 100,000 entries last 20 s. Groups by SQLSTATE, duration and tenant, of which the largest is shortened, keep
a rare query until other rare ones replace it.

## Cancellation across a cut link

A CancelRequest has no reply, so an error cannot replace it. After 500 ms without an answer, three workers relay the signal. Copies carry one id, because a late copy would
otherwise cancel the connection's next statement.

## Trying the console

Two coordinators and three workers, 400 light queries a second, and a join without a selective key:

- The runaway stage showed "0 rows" after 33 s of CPU time, because it ends in an aggregation. Stages now list the rows of each operator.
- Reading the code beside the list of failed queries showed that a statement which fails at Parse, as all of pgjdbc's unknown columns do, was in no list and no counter. Nor was one refused by the rate limit.
- No estimate of a whole query's progress survives a join, so the bar became the share of rows scanned, shown only until the scans end.

| Fault | Shown after, three runs |
|---|---|
| A worker is paused | 0.9 to 2.2 s |
| The other coordinator is paused | 3.8 to 4.0 s |
| The page's coordinator is paused | 4.8 s |
| A worker or the other coordinator is killed | 1.3 and 1.2 s, one run each |

## Tenant limits

A statement such as `ALTER TENANT` would create state that must survive restarts and agree among coordinators, which nothing else in Sluice needs. A file on each node,
like `users.json`, has no such state. It is JSON because a half-written properties file is valid and would lift limits.

## Switches that are off

`--query-log` stores statement texts, with whatever personal data their literals hold. `--s3-instance-role` makes a node contact a metadata address and adopt its host's
role. Both are decisions for the operator; neither is off for speed.
