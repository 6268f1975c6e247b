# Metadata listings that exceed the memory together refuse each other

- **Found by.** A model that tested the reservation of those listings independently.
- **Symptom.** Of 20 Iceberg tables with 8,000 commits each, 3 to 11 answered on a coordinator of 256 MB, in five runs. About 16 fit. Before the listings were reserved all 20 answered, and longer histories ended the node.
- **Cause.** From the code: all listings grow their reservations at once, and reach the limit with partial lists. The running ones use up what a refused one releases, and the refused tables are due together again.
- **Status.** Open; no fix was attempted. The reservation stays, because the crash was worse. Expiring old metadata files or more `--memory` avoids it.
- **Test.** `regression/errors/metadata_listings_refuse_tables_that_fit.py`, an expected failure.
