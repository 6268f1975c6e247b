# A double member fails the other members of its struct (open)

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** If a struct member is a long decimal in most rows and a double in one file, `count(item.name)` fails with 42804. ab44bb69 answers.
- **Cause.** Since [the type of most rows wins](one-double-file-breaks-exact-column.md), `FieldProjector.projectMember` rejects the double member, and with it the whole struct of that file. That rule stays, because the earlier one failed all other files.
- **Failed attempt.** Commit 2cd714b9 recorded the readable member paths of each such file. The script passed, but the paths [could end a coordinator](readable-paths-exhaust-coordinator-heap.md), so it is undone. It also failed once the quota of derived columns was used up.
- **Test.** `regression/errors/double_member_fails_other_members.py`, which is expected to fail.
