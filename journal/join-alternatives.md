# Joins on OR, and evicting an outer join

## Problem

`a = b OR c = d` and `(a, b) NOT IN (SELECT ...)` were nested loops: 10 billion pairs for 100,000 rows.

| Option | Verdict |
|---|---|
| Rewrite to a union of hash joins | Needs a copy of both inputs for each branch, and row ids for outer, semi and mark joins. Not built. |
| A null-aware anti join | Solves only `NOT IN`. Not built. |
| One hash table for each alternative, inside the join | Built. Every join type and the spill in parts work unchanged, because it is only another source of candidate pairs. |

A pair must be proposed once. Evaluating the earlier alternatives on it would cost as much as the condition; comparing the two rows' stored hashes in the earlier tables is
exact, since equal hashes are precisely what made those tables propose it. My first version took two rows without a hash for equal, and the random test failed for all ten types.

`NOT IN` asks whether the comparison is NULL for some row: each column is equal, NULL on the left, or NULL on the right. That gives 8 alternatives for two columns and 26 for three.
Those that need a NULL on the right get no table if there is none.

| Rows on each side; seconds with `psql`, one run on shared cores | 100,000 | 1,000,000 |
|---|---|---|
| `OR` | 0.11 | 0.41 |
| `NOT IN` | 0.30 | 0.95 |

`a = ANY (array_column)` is still a nested loop.

## Eviction while matches are recorded

Instances leave an evicted table at different times, so its bits of matched rows still change while its rows are written. Waiting for all instances could deadlock behind a blocked
consumer. The bits therefore stay in memory, each spilled row carries its number, and the instance that finishes last reads the final bits. That instance may never have left
the table itself, so it checks for an eviction when its input ends.
