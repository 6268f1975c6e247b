# Integers beside float32 were read as zero

- **Found by.** A model that tested the system independently.
- **Cause.** One function decided whether two types are convertible, by comparing their representations, and another how. The first accepted bigint as real. The second had no case for that, and its default converted a date.
- **Fix.** `TypeConversion.findConversion` decides both, with switches that have no default. A number is read as real only if its value and its text stay the same. Otherwise the scan fails with 22003 and names the column, the file and both types. It omits the value, which may be another tenant's.
- **Same cause.** A double member was rounded to real. A decimal could be read as a narrower decimal or integer of the same layout without a range check.
- **Rejected without a trial.** Refusing every other type beside real is shorter, but fails queries whose values are exact.
- **Audit.** A search outside the benchmarks found 39 switches on a type, unit or codec whose default produces a value. The six that decode Parquet values and pages are exhaustive now. Those that were read in casts, formatters and Iceberg types receive only types for which they are right.
- **Also found.** A load whose file had a member of a conflicting type failed with 42804 for the tenants of the other files too. That state now counts as bad data, like 22003.
- **Tests.** `MixedTypesTest` merges every triple of 27 types in seven shapes, with ordinary and extreme values. It scans each distinct combination of a file and a resulting type once. `TypeConversionTest` checks single random numbers.
