# One file of doubles made exact values unreadable in all other files

- **Found by.** A model that tested the clients and file formats independently.
- **Symptom.** After a file of one row with doubles arrived, struct members and list elements with 64-bit ids, and a `decimal(38, 18)` from 0 to 1, failed with 22003 in the older files.
- **Cause.** `FileSchema` recorded values that a double cannot hold only for top-level columns, and trusted bounds, which do not limit the digits of the decimals between them.
- **Fix.** It records them for each leaf. `NestedTypeMerger.excludeRounding` treats a double there as any other conflict: the type of most rows wins, or a struct member or map value becomes text. A decimal with a bound of over 15 unscaled digits counts as lacking bounds. The coordinator reads such a leaf once in each file, and only if the column would otherwise widen to a double.
- **Test.** `SchemaMergerTest.keepsExactValuesReadableBesideOneDouble` and `widensOnlyMembersWhoseValuesFitDouble`, and `FooterParserTest.keepsExactElementsWithoutBoundsBesideDoubles`.
