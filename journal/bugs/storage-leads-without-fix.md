# Leads on storage that were examined without a fix

All were examined by reading the code, not by running it.

| Lead | Result |
|---|---|
| One unreachable location of `--schemas` prevents a coordinator's start | True. A coordinator without that location's table names would let `search_path` reach another schema's table of the same name, and would tell workers to delete the location's cached rows. A start without it needs a state of unknown tables in both places, which [was built later](unreachable-schema-prevents-start.md). |
| A snapshot expires while a compaction's inputs are served | A query that finds an input deleted forces refreshes, and the delay ends after three. No fault was found. |
| The group of a `RepairTask` has been evicted | Its loads are then refused, and the scan would fail with 53200. That needs both an eviction of the whole group and the loss of a disk record after rows have left. It was not reproduced. |
