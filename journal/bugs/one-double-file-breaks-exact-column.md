# One file of doubles made exact values unreadable in all other files

- **Found by.** A model that tested the clients and file formats independently.
- **Symptom.** After a file of one row with doubles arrived, struct members and list elements with 64-bit ids, and a `decimal(38, 18)` from 0 to 1, failed with 22003 in the older files.
- **Cause.** `FileSchema` recorded values that a double cannot hold only for top-level columns, and trusted bounds, which do not limit the digits of the decimals between them.
- **Fix.** It records them for each leaf. `NestedTypeMerger.excludeRounding` rejects widening to a double there, so the type of most rows wins, for each member separately. A decimal with a bound of over 15 unscaled digits counts as lacking bounds. The coordinator reads such a leaf once in each file, and only if the column would otherwise widen to a double. Of decimals with bounds it reads [only a sample](one-double-file-expires-decimal-table.md).
- **Failed attempt.** The first fix made such a struct member or map value text, like one with unrelated types. A model that tested the fix independently showed that one row then made `max(item.amount)` compare text for all tenants.
- **Test.** `SchemaMergerTest.keepsExactValuesReadableBesideOneDouble` and `widensOnlyMembersWhoseValuesFitDouble`, and `FooterParserTest.keepsExactElementsWithoutBoundsBesideDoubles`.
