# An equality delete missed files from before a date became a timestamp

Found by a model that tested the clients and connectors independently. The deleted row stayed.

**Cause.** The older file's bounds, which count days, were read as microseconds, so they overlapped no key.

**Fix.** Bounds of four bytes are not used for a timestamp, and a partition value in days is converted.

**Test.** `IcebergTableTest.ignoresBoundsOfDateThatBecameTimestamp`.
