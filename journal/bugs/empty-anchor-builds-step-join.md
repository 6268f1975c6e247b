# A recursion with an empty anchor evaluates its step's join key

- **Found by.** A model that tested the changes of recursions independently.
- **Symptom.** A step whose join key casts invalid text gives 22P02, where PostgreSQL returns no rows. With a row in the anchor, PostgreSQL fails too.
- **Cause.** The [step now runs once](empty-anchor-skips-recursive-step.md) after an empty anchor, and a join builds its table before it learns that its other input is empty.
- **Fix.** After an empty anchor, the step runs only if its plan can have rows without those of the previous iteration.
- **Test.** `logic/recursion.test` and `regression/errors/empty_anchor_builds_step_join.py`.
