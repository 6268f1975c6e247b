# Setting directory times expired a table

Found by a model that reviewed the storage fixes independently. Arrivals with `rsync -a` let no refresh succeed.

**Cause.** A directory whose change time differed from its modification time counted as moved.

**Fix.** It counts as moved only if its inode has changed, or if its modification time stayed while that of its parent moved.

**Test.** `LargeDirectoryListingTest.takesNewDirectoryTimeForNoMove`.
