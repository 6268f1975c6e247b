# A NULL member that was declared as a list became text

Found by a model that reviewed the storage fixes independently. So did one declared as a struct, or without statistics. The maximum of 9, 10 and 100 was 9.

**Cause.** A footer cannot show that such a member has only NULLs, and a conflict between members is no defect, so no file was read.

**Fix.** A member that has become text also makes the coordinator read the candidates. A worker reads such a member as NULL, and fails with 42804 on any other
value. Members inside lists and maps are not read.

**Test.** `SchemaMergerTest.keepsTypeOfPartThatAnotherFileDeclaresWithoutValues`.
