# A double member made the other members of its struct unreadable

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** With `item.amount` a long decimal in most rows and a double in one file, `count(item.name)` failed with 42804.
- **Cause.** Since c3b6bc86, `FieldProjector` rejects the struct of that file, and a defect covered all paths of its column.
- **Fix.** The binding and the defect of a rejected struct list its readable paths. `PathBinder` reads those from the file, and `TableDefects` admits a scan that needs no others. The double member and the whole struct still fail with 42804, so no value is rounded or retyped.
- **Cost.** The segment format is version 12, because an older cache may hold NULLs for those paths. Disk caches are filled again.
- **Not fixed.** A struct in a list or map is read as a whole, so its other members still fail with 42804 in that file.
- **Test.** `regression/errors/double_member_fails_other_members.py`.
