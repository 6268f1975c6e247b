# Timestamp and decimal partitions compared as text

Found by a model that tested the system independently. With the directories that pandas writes, `day = '2024-01-02'` found no row, and the maximum of 1.5, 2 and
10 was 2.

**Cause.** Only bigint and date were inferred.

**Fix.** Values that are all timestamps or all decimals get that type, except in the tenant column, where `1.1` and `1.10` must stay apart.

**Test.** `PartitionTypeTest.infersTypeOfAllValues`.
