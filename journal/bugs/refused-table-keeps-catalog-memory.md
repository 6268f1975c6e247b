# A refused table kept nearly all catalog memory

- **Found by.** A model that tested the system independently. The finder's script is `refused_table_keeps_catalog_memory.py`.
- **Symptom.** Another table failed with 53200 at its next arrival, for as long as the oversized one existed.
- **Cause.** The refused table kept the files that it had read, for its next attempt.
- **Fix.** It drops them and its reservation. While refreshes compete, one that lacks memory waits for any that has grown more, and tries again after that one's refusal.
- **Cost.** Each attempt reads the footers anew, so attempts take at most a quarter of the time.
- **Test.** `SchemaMemoryTest.leavesMemoryOfRefusedTableToOthers`.
