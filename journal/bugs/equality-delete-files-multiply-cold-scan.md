# Each row was looked up in every equality delete file

- **Symptom.** The first query of 2 million rows took 19.9 s with 300 delete files of 1,000 keys, and 0.7 s with the same keys in one.
- **Fix.** `EqualityKeyUnion` indexes the files that apply to a data file, in 8 to 16 bytes a key, and copies no key. The two queries take 1.1 and 0.6 s.
- **Cost.** The index is built for each data file, since each has its own delete files. A delete file with more keys than the data file has rows is probed instead, so each costs the lesser of the two counts.
- **Test.** `IcebergTableTest.unitesEqualityDeletesOfAnySizeThatRepeatKeys`.
