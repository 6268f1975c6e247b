# count(DISTINCT) was 1 under long group keys

Found by a model that tested the system independently. With default options and 800 keys of 3.2 kB, `count(DISTINCT user_id)` returned 1 instead of about 477.

**Cause.** `Batch.hasUniqueKeys` decided whether the state of a DISTINCT call was a list of values or their count. The driver divides a batch with
over 2 MB of decoded strings, and the parts lacked the flag. The final step read each count as a list of one value.

**Fix.** A count has its own encoding, which no list can have (`DistinctLists.isCount`), and every reader decides row by row. The flag remains only as a hint
that skips hashing: a batch means the same without it. A count takes 12 bytes instead of 8. The effect on speed was not measured.

**Other side channels.** The bounds and the step of a vector, and the bounds of codes, default to "unknown" in every copy, so losing them is safe.
`DictionaryVector.appendRows` kept the bounds of its first rows; its only caller declared the whole dictionary, and it now widens them.

**Tests.** `RandomAggregationTest.countsDistinctValuesOfWideKeys`, and `combinesTheBitmapsOfInstancesIntoCounts`, which also drops the hint.
