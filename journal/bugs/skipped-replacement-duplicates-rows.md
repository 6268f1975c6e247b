# A skipped file that was replaced twice doubled rows

Found by a model that reviewed the last changes independently. In a directory of 20,000 files, a snapshot had an old version of one file together with later
arrivals.

**Cause.** The last check accepted a changed file whose latest version was later than the confirmed pass, which hid an earlier replacement.

**Fix.** Any change of a skipped file causes a full pass. Files of a changed directory are no longer kept by their names, so compaction in one very large
directory must pause for two full passes.

**Test.** `LargeDirectoryListingTest.findsOverwriteThatLaterOneWouldHide`.
