# Two changes had no upgrade step

Found by a model that tested the system independently. A dangling link, and an integer above 2^53 beside doubles, failed tables that the previous release had
read.

**Cause.** Both changes were deliberate, because the old rules omitted or rounded values.

**Fix.** The changelog has both steps.

**Test.** None: the behavior is covered by `DirectoryTableTest.failsOnlyPartitionsWithUnreadableFiles` and `SchemaMergerTest.neverRoundsIntegersToDouble`.
