# A denied Iceberg object failed the queries of other tenants

- **Found by.** It was a known issue, the rest of [a denied object in a plain table](unreadable-object-fails-other-partitions.md).
- **Cause.** A worker that could not open a group's footers had only identity partitions to exclude the denied file. The bounds in the manifests stayed on the coordinator.
- **Fix.** A part's descriptor ends with those bounds, outside its ids. After such a failure, a scan omits the files that the bounds exclude and that cannot be opened. A readable file is still judged by its footer. A denied chunk, like a damaged one, is excluded by its statistics.
- **Cost.** About 30 bytes for each file and integer column with bounds. While the denial lasts, each cold scan of the group opens the excluded files one by one, 16 at a time. Neither was measured.
- **Test.** `regression/errors/denied_iceberg_object_fails_other_tenant.py`.
