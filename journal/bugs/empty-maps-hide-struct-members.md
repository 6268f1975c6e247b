# A file of empty maps hid the struct members of other files

- **Found by.** A model that tested the system independently.
- **Symptom.** A member that later files added was dropped, or a map within a struct became text.
- **Cause.** Pyarrow counts an empty map among the NULLs of its keys, but not of its values' members. Its key of the null type conflicted with all others. The type that lost was left out of the table's, but its files were still read, without their further members.
- **Fix.** A map without keys has no values either. A struct with a member that the table's type lacks is unreadable, unless the member has only NULLs.
- **Test.** `regression/wrong_answers/empty_maps_hide_struct_members.py`, `FieldProjectorTest`.
