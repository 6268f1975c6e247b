# Grouping sets refused the alias of a cast

**Found by** a model that tested the later SQL fixes independently.

**Symptom.** `SELECT code::varchar AS label ... GROUP BY GROUPING SETS ((label, region), (code::varchar))` failed with 0A000. The release answered it.

**Cause.** The check for keys that differ only in a cast compared the alias, and not its select item, with the other key.

**Fix.** It compares the select item.

**Test.** `logic/grouping_key_matching.test`.
