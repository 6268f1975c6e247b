# Large values and long steps

## Problem

Ordinary statements ended or blocked a node of 2 GB: `string_agg` over a window, `lag` with a default of 3 MB, a 30 MB string cast to an array, `@>` on two arrays of
100,000 elements. Each had its own line of code at fault, and reading further showed four kinds:

1. A dictionary code takes four bytes whatever it stands for. A constant of 3 MB is 2,048 codes, and 6 GB in the first operator that copies it.
2. A function that turns bytes into Java objects reserved nothing for them.
3. Work was limited for each call, so an expression of 100 calls had 100 limits, and a single row could not yield.
4. A window's results for one block have no bound in its input.

## Decisions

| Kind | Options | Chosen |
|---|---|---|
| 1 | A check in each operator; a check in the driver | The driver divides a batch above 2 MB of decoded strings. A dictionary remembers its longest entry, so an ordinary batch pays one multiplication for each column. No operator can forget it. |
| 2 | A factor for every function; a factor for each accessor of `Row` | Accessors. `md5` reads 30 MB in place and reserves nothing more, which one factor for all would have refused on small nodes. JSON is estimated by counting its nodes, because a long string and a long list differ 50 times. |
| 3 | Poll a cancellation flag; resumable kernels; keep each call's result and evaluate the row again | The last. A flag frees no thread for other queries, and kernels would all need state. A call returns its kept result when its row comes again, so only `CallEvaluator` knows of it. |
| 4 | Results as dictionaries; partial blocks | Partial blocks. Dictionaries help only when the result repeats, which a growing frame's does not. |

A scan or join can drop a suspended row, because a runtime filter may start to test rows between two steps. The predicate therefore compares the next row's values with
those that it suspended.

## The tests

`FunctionBoundsTest` calls every overload and cast with values of 128 kB, and `OperatorBoundsTest` gives every plan node, aggregate and window function codes that stand for
256 MB. Both count the bytes that the thread allocates in each step.

My first rule, at most six allocated bytes for each reserved one, failed on harmless garbage: formatting doubles allocates 49 times what it keeps. The rule that works uses a pool
too small for the value, so that any large allocation came before its reservation. With a large pool the tests only catch gross errors and steps of over 10 s.

The first run found, beyond the known cases:

| Call, on 256 kB | Before | Cause |
|---|---|---|
| `&&` and `array_replace` on nested arrays | 19 s, 26 GB allocated | Each comparison decoded both arrays. They are compared in place now, and so is `jsonb`. |
| `!~ ALL (array)` | 31 s | The DFA charged nothing for reading the text again. |
| A long bracket expression, on 128 kB | 53 s | Its ranges were searched linearly. |
| `lower`, `ILIKE`, casts of arrays to text, `to_json`, JSON paths, all set-returning functions | Up to 13 times the value, unreserved | |

## What the tests did not find

`experiments/large-statements/run.py` sends 34 statements to real nodes. Two still ended a node after the tests passed:

- 15 million elements cast to `text[]`. The factor for text was too small, and the array's encoder asked for 20 bytes an element where it writes 5.
- A result row of 600 MB ended two workers of 1 GB, although every growth was reserved. A buffer that doubles needs three times its old size for a moment, in two contiguous arrays.
  A row is now limited to a tenth of the pool.
