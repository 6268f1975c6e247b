# About 10,000 small tables ended a coordinator

- **Found by.** A model that tested memory use independently.
- **Symptom.** `OutOfMemoryError` without a query, at 256 MB.
- **Cause.** Only files and columns were reserved. In class histograms of 1,500 further tables, one of 2 columns took 11.6 kB and reserved 4.0 kB, and one of 12 columns took 21.3 kB and reserved 13.5 kB. A refused table also kept its tracker, so nothing bounded their number.
- **Fix.** `TableQuota` reserves 10 kB for each table after the 64th before its tracker exists, up to half of the pinned memory. Further tables are left out, and the snapshot records only that their schema is incomplete. There a name without an exact match fails with 53200, so that neither another spelling nor a later schema takes its place. With 15,000 tables, 91 MB were live and 100 MB reserved, and the coordinator restarted.
- **Cost.** A coordinator of 256 MB tracks about 4,500 tables. After that restart 1,954 of them were readable, because the refused ones keep their 10 kB. In an incomplete schema a wrong name gives 53200 instead of 42P01. The list of names that a listing returns is still unreserved.
- **Test.** `regression/crashes/many_local_tables_exhaust_coordinator_heap.py`; `TableQuotaTest`.
