# A renamed directory was ordered by its staging time

Found by a model that reviewed the storage fixes independently. Batches that were renamed into a table and then got `_SUCCESS` appeared without earlier batches.

**Cause.** The rename was inferred from the directory's two times, which the marker makes equal again.

**Fix.** A pass knows the directories of the previous one, and the files of a new directory arrive with its last change.

**Test.** `LargeDirectoryListingTest.ordersMovedDirectoryAfterEarlierArrivalAlthoughItIsModified`.
