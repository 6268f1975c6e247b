# Files whose path is not UTF-8 were omitted

Found by a model that tested the system independently. A directory named in Latin-1 was missing from results for 60 s.

**Cause.** The decoded path names no file. The open failed with 58P01, and a new file that had vanished counted as incomplete.

**Fix.** Such a file is unreadable with 58030, which names the encoding. Any other file that is still listed after it has vanished is unreadable too.

**Test.** `DirectoryTableTest.failsScanOfFileWhosePathIsNotUtf8`.
