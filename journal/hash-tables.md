# Hash tables

The tree has eight open-addressing tables of its own, and the question was whether any two do one job.
The comparison is from reading the code. No merged variant was built or timed, and none of these tables was merged.

| Table | Purpose | Slot | What it needs that the others lack |
|---|---|---|---|
| `SlotTable`, under `HashIndex` (`KeyTable`) and `LongSet` (`PairSet`) | Group ids and DISTINCT pairs | 8 bytes: hash and id, or an invertible hash | Unbounded growth in bounded steps, by splitting one page at a time |
| `HashedWordIndex` | Join keys | 8 bytes: key bits and row | Several threads insert by compare-and-set into a known size, and a probe usually reads no key |
| `StringCodes` | Codes of an `InternedColumn` | 8 bytes: hash and offset | Readers take no lock while a writer adds and resizes |
| The table of `ListDistinctSet` | Deduplicates one group's list | 8 bytes: the value | It is reused for each group and stays in the CPU cache |
| `ValueSet` | `IN` and `= ANY` | 4 bytes: row | SQL equality, so `0` equals `-0` and NULL equals nothing |
| `EqualityKeys` | Iceberg equality deletes | 4 bytes: row | Keys of several columns, in which NULL matches NULL |
| `ValueInterner` | Builds a dictionary during a load | 8 bytes: hash and code | It owns its values, is reset for reuse, and grows without hashing them again |
| `EntryIndex` | Finds codes in a `DictionaryDomain` | 4 bytes: 6 hash bits and code | It is retained while a domain grows, so its size counts; it indexes a vector that it does not own |

`CodeCache`, `CodeStamps`, `CodeBitmaps` and the direct, dense and inline word indexes are arrays addressed by code, and `KeyFilter` is a bitmap or a Bloom filter.

| Closest pairs | Cost of a merge |
|---|---|
| `ValueInterner`, `EntryIndex` | Wide slots double the retained index. Narrow slots make every resize during a load hash all strings again. |
| `ValueSet`, `EqualityKeys` | They share a probe loop of a few lines, and differ in hash and equality. Passing those as functions adds indirect calls for each row. |
| `KeyTable`, `StringCodes` or `HashedWordIndex` | A page split moves slots, which rules out lock-free readers and concurrent insertion. |
| `KeyTable`, `ValueInterner` | `KeyTable` allocates from a query's `StateArena` in the execution module, which depends on storage. |
| `LongSet`, the table of `ListDistinctSet` | Each value would pay for a directory lookup and an unpredictable branch. |
