# One damaged delete file failed the queries of all tenants

Found by a model that tested the system independently. A position delete file of tenant 3 had no trailer, and the queries of tenant 1 failed with XX001.

**Cause.** A worker resolves the deletes of a manifest's files together, and the coordinator read no delete file.

**Fix.** A refresh reads each new delete file once. Of one above 1 MB it reads the footer, and a thread then decodes its pages. If that fails, the data files to which it applies are unreadable. The
time was not measured. Before the check has ended, or if the damage comes after it, a worker finds it.

**Second fix.** That still failed the queries of the neighboring files, which was a known issue. A scan now opens its manifest without the parts that the failure concerns, if their partition values or bounds exclude them.
Each such scan first repeats the failing read, once for every damaged file.

**Test.** `IcebergTableTest.limitsDamagedDeleteFileToItsPartition`, `limitsDeleteFileThatOnlyWorkerFindsDamagedToItsPartition` and `limitsDamagedPageOfLargeDeleteFileToItsPartitionUntilItIsRestored`.
