# Commands deleted or overwrote files of the user

**Found by.** A model that tested the system independently.

**Symptom.** A node whose state directory was its data directory deleted `spill/spill-2026.parquet`. `security init` overwrote an existing
`ca.crt` and `sluice.password`.

**Cause.** Nothing refused the overlap, abandoned spill files were matched by prefix alone, and `init` checked two of its five files.

**Fix.** A state directory that is the data directory, or inside a table with Parquet files, is refused, also through symbolic links.
Refusing every subdirectory would have broken released configurations. Only names of the
form `spill-N.tmp` are deleted. `init` refuses if any of its files exists.

**Test.** `CommandLineTest.refusesStateDirectoryAmongTables`, `DiskTemporaryStorageTest` and
`SecurityCommandTest.overwritesNoFileAtInitialization`.
