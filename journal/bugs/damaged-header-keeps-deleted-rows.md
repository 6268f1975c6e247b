# Rows behind a damaged or torn header were never erased

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `damaged_header_keeps_deleted_rows.py`.
- **Symptom.** After one changed byte in a log file, all 140,000 values of a deleted table stayed on disk. A record that SIGKILL had cut off stayed too.
- **Cause.** Reading a file stops at the first bad header. The rest was kept, but neither indexed nor erased.
- **Fix.** The log keeps no bytes that an erasure cannot reach. A start cuts a file off at its first bad header, and deletes one that it cannot read. An erasure that meets a bad header copies the readable records and deletes the file. A pass erases the dictionary records that are damaged, replaced, displaced from the index or detached from their chain. A pass that fails is repeated; before, it stayed pending and none followed.
- **Cost.** A pass reads the headers of the files that have such dictionary records.
- **Test.** `DamagedLogErasureTest` and `DictionaryEraserTest`.
