# Version partitions became one number

Found by a model that reviewed the storage fixes independently. After decimals were inferred, `app_version=1.1` and `1.10` were one group.

**Cause.** Any values in the form of decimals got that type.

**Fix.** Values with trailing zeros are numbers only if all have one scale, as a writer of decimals pads them.

**Test.** `PartitionTypeTest.infersTypeOfAllValues`.
