# A double member failed the other members of its struct

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** If a struct member is a long decimal in most rows and a double in one file, `count(item.name)` fails with 42804. ab44bb69 answers.
- **Cause.** Since [the type of most rows wins](one-double-file-breaks-exact-column.md), `FieldProjector.projectMember` rejects the double member, and with it the whole struct of that file.
- **Failed attempt.** Commit 2cd714b9 recorded the readable member paths of each such file. The script passed, but the paths [could end a coordinator](readable-paths-exhaust-coordinator-heap.md), so it is undone. It also failed once the quota of derived columns was used up.
- **Fix.** The member is projected like any other that does not fit: a value of it fails the scan that reads it. A path to another member does not read it. The catalog keeps nothing for this.
- **Second fix.** Once other paths had used up the quota of derived columns, a member was taken from the whole struct, and failed again. Struct members no longer count against that quota, since the schema bounds their number.
- **Cost.** A worker keeps about 2 kB for each member that was queried: its heap grew from 20 to 30 MB over 5,000 members, in one run. Before, that run failed with 53200 beyond the quota.
- **Limit.** A query that needs the whole struct needs the double, and fails. So does one whose path is no derived column for [another reason](../../docs/storage.md), such as its length. Writing the double into the struct's JSON was rejected: a later cast to the member's type would round it.
- **Test.** `regression/errors/double_member_fails_other_members.py`.
