# Volatile window and map keys were evaluated several times

**Found by** the model that fixed the merging of volatile calls, while reading the code.

**Symptom.** With `ORDER BY random() RANGE 0.01 PRECEDING`, the bound of the frame had another random value than the key. A volatile key of a map, and the keys
of a window with `IGNORE NULLS`, were copied in the same way.

**Cause.** The binder repeats these operands in the expressions that it builds.

**Fix.** Each gets a column of its own first.

**Test.** `logic/rewrite_preconditions.test`.
