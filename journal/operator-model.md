# Operator model: a tree with a cursor, and three layouts

## Problem

A worker must hold thousands of parked stage instances at about 1 KB each, start 200,000 a second, and run a median dashboard query
(about 30,000 rows) in a fraction of a millisecond. Pinot built cooperative operator chains and removed them, because every operator
had to pass yield markers to its parent.

These choices were made by reasoning before any code ran, so this entry has no measured comparison between them. The footprint and
start rate that resulted are in the entries on scale and fan-out.

## Options for the driver

| Option | Why not, or why |
|---|---|
| Pull, where operators call their inputs | Blocking has to travel up through every operator. This is the design that Pinot removed. |
| Pipelines (source, operators, sink) with a dependency graph, as in DuckDB and Velox | Three operator interfaces, a task for each pipeline, and state shared between the two halves of each join, aggregate and sort. A light query with two joins would be five tasks and as many hand-offs. A spilled join's probe half has to wait for I/O, which a middle operator cannot do. |
| One task for each instance, which moves a cursor through the operator tree | Chosen. One interface. A join is one object that asks for input 1 and then input 0, which is also the planned order of draining that deadlock freedom needs. Any operator may wait for a spill, and none forwards another's wait. |

The cost of the tree is that independent build sides of one instance do not overlap. Parallelism comes from partitions instead.

A first sketch kept the cursor between runs and had a separate call for spill requests, since an aggregate that waits for input is not
under the cursor. Starting every run at the sink removed both: operators above the cursor are all waiting for input, so the descent finds
the same place and lets each of them see the request. The descent must not yield, or a short time slice could end every run before it
reaches any work.

## Options for vectors

| Option | Why not, or why |
|---|---|
| One vector class for each SQL type | Each kernel that moves, hashes, sorts or spills values would exist about ten times. |
| 64-bit, 128-bit and byte-string layouts | Chosen. Segments stay narrow, and the scan widens 2,048 values at a time into the L1 cache. Doubles travel as their bits. |
| Selection vectors on every batch | Each operator needs two loops. The scan already filters on encoded data and decodes only the surviving rows, which is where most filtering happens. Batches are dense instead. |
| Off-heap segments | Primitive arrays need no lifetime management for shared dictionaries, and a young collection does not scan them. Not measured against each other. |

Equality that is not bitwise (-0.0, NaN, intervals) is handled once, in the planner, which wraps such keys in `normalize_key`. No hash table
knows about it.
