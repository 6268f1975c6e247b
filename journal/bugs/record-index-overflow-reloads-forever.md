# A full record index reloads the data without end

Two workers of 440 MB with 3,000 tenants and 3 GB of Parquet read 15 GB of it and did not stop, with free disk space and no client.

Each stored about 655,000 records, and its index held 639,000. A full index forgets its oldest records. Those were dictionaries, whose loss voids all their columns.
The passes that load ahead saw free disk space, wrote those columns again, and so displaced further dictionaries.

The disk tier now reports no free space once its index is five eighths full, before any set is likely to overflow. The index grows with its records, drops those of deleted files,
and may be 2.7 times as large, because the pool accounts for it. `DiskTierTest.reportsNoFreeSpaceBeforeItsIndexForgetsRecords` checks this.

Most records are columns of small tenants, of a few hundred bytes. One record for each small segment would divide the entries, and the reads of a miss, by the number of columns.
