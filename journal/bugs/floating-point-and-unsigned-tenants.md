# Floating-point and unsigned tenant files conflicted

Found by a model that tested the system independently. Together they gave 42804.

**Cause.** The column becomes numeric(20,0), and floating-point tenants converted only to bigint.

**Fix.** They also convert to that type, if they are exact integers.

**Test.** `SchemaMergerTest.readsFloatingPointTenantsBesideUnsignedOnes`.
