# An S3 snapshot had a file without an earlier one

Found by a model that tested the system independently. Two uploads during a listing, into a page that was served and one that was not, gave a sum with only the
second.

**Cause.** A pass with only additions was published at once, and S3 reported no object as concurrent.

**Fix.** The pass chooses a cutoff from the objects' modification times, and a further pass confirms it: [exact-listings.md](../exact-listings.md). A refresh that
finds a change lists the prefix at least twice.

**Test.** `DirectoryListingTest`, with the clocks `COARSE` and `NONE`.
