# A struct member of NULLs turned that member into text

Found by a model that tested the clients and connectors independently. One file declared its NULL weights as text, and the maximum of 9, 10 and 100 became 9.

**Cause.** Only top-level columns of NULLs were left out when types were merged.

**Fix.** A nested leaf whose statistics count only NULLs has no say in the type, unless no file has values. That includes the elements of empty lists. A member
without statistics, or one that is declared as a list or a struct, needs a read: [null-nested-member-becomes-text.md](null-nested-member-becomes-text.md).

**Test.** `SchemaMergerTest.keepsTypeOfPartThatAnotherFileDeclaresWithoutValues`.
