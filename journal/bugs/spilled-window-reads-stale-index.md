# A window's NULL results kept indexes of another vector

A model that tested the system independently suspected this from the code; a model that tested query results independently then showed it: `lead` of a dictionary-coded integer failed with XX000 once the window had spilled.

**Cause.** `ValueReferences` gave a NULL result the index of a row in the current source. If all results so far were NULL, it changed the source and kept those
indexes. In a shorter vector they were out of bounds, which is an internal error and not a wrong value.

**Fix.** The index of a NULL result is 0. **Test.** `ValueReferencesTest`.
