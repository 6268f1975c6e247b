# A vended key signed other tables' requests

**Found by.** A model that tested Iceberg catalogs independently.

**Symptom.** Tables without a vended key failed with 58030, because the key of another table or catalog matched their locations. A table's
own key was not used for its files outside its location.

**Cause.** Keys were found by location alone, among those of all tables. In the REST specification, prefixes choose among the keys of one
table's reply, and `config` applies where none matches.

**Fix.** Each file of a REST catalog's table carries its table's credential scope in its version. A request uses the longest matching prefix
of that table, then its `config`, then the node's identity.

**Cost.** The versions of these files change, so their cached data is loaded again once.

**Test.** `regression/lost_changes/vended_key_is_used_for_other_tables.py`, `regression/errors/vended_key_misses_files_outside_location.py`
