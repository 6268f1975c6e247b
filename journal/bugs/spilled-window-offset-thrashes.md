# lag with a varying offset rereads spilled blocks

- **Found by.** A model that tested the core independently.
- **Symptom.** `lag(note, distance)` on a spilled partition of 400,000 rows takes 53 s or more, against 2 to 5 s if all rows have the same offset. The answer is correct. `nth_value` with a varying n behaves alike.
- **Cause.** `OffsetFunction` reads its source rows in output order, and `WindowBuffer` reloads a whole spilled block for each miss.
- **Fix.** At its first miss, `OffsetPrefetch` collects the lookups of the next blocks, and reads them in the order of their sources. A pass holds a sixteenth of the query's peak memory. The query takes 9.4 s on a saturated machine, and 7.2 s with passes of 4 MB. Partitions in memory are unaffected.
- **Not built.** A rewrite into two sorts would be linear in the spilled size, where the number of passes grows with it, but would also slow down each partition that fits in memory.
- **`nth_value`.** Its frames cannot be found ahead of the current block, so a pass predicts them: at the start of the partition, or at a fixed distance from their row. Each row verifies its prediction.
- **Open.** `nth_value` with `EXCLUDE`, or with a start that moves by `RANGE` or `GROUPS`, where the prediction can be wrong.
- **Test.** `WindowOperatorTest`, in simulated time, and `regression/hangs/spilled_window_offset_thrashes.py`.
