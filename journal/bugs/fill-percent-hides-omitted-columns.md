# `fill_percent` reached 100 although the fill had given up

- **Found by.** It was a known issue, the rest of [the fill that omitted columns](disk-fill-omits-columns-of-wide-table.md).
- **Cause.** The share counted every batch that had ended, also after repeated refusals or a read error.
- **Fix.** The buckets of such a batch count as missing until a later pass takes them again. Readiness does not depend on them.
- **Cost.** `fill_percent` reaches 100 later.
- **Test.** `ClusterFillTest.reportsColumnsThatTheFillHasGivenUpAsMissing`.
