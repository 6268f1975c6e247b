# lag with a varying offset rereads spilled blocks

- **Found by.** A model that tested the core independently.
- **Symptom.** `lag(note, distance)` on a spilled partition of 400,000 rows takes 53 s or more, against 2 to 5 s if all rows have the same offset. The answer is correct. `nth_value` with a varying n behaves alike.
- **Cause.** `OffsetFunction` reads its source rows in output order, and `WindowBuffer` reloads a whole spilled block for each miss.
- **Open.** No fix was attempted. One would sort the lookups by source row and the results back into output order, both with spilling. [`lag IGNORE NULLS`](spilled-lag-ignore-nulls-thrashes.md) had the same symptom.
- **Test.** `regression/hangs/spilled_window_offset_thrashes.py`, an expected failure. It has `has_race`, because a fast machine may finish within its `statement_timeout` of 20 s.
