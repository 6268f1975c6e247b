# A binary struct member became text with its raw bytes

- **Found by.** A model that checked the handling of nested values.
- **Symptom.** A member that was `bytea` in one file and `bigint` in another gave invalid UTF-8 instead of its `\x` form.
- **Cause.** The conflict made the member text, to which binary values are convertible.
- **Fix.** Such a member keeps the JSON of its own type, as all others do.
- **Test.** `SchemaMergerTest.keepsHexadecimalFormOfBinaryMemberWhoseTypesConflict`.
