# A denied object failed the queries of other partitions

- **Found by.** A model that tested the system independently.
- **Cause.** A worker opened the footers of all files of a group before it excluded any. Only the coordinator's first read could mark a file as unreadable.
- **Fix.** A denial, like damaged data, makes a scan stream instead of loading. If the group's footers cannot be opened, it opens only the files whose partition values it admits.
- **Cost.** Such a group is not cached, and each of its scans first repeats the denied request.
- **Limit.** In Iceberg tables only identity partitions excluded the file, [until later](denied-iceberg-object-fails-other-tenant.md).
- **Test.** `regression/errors/unreadable_object_fails_other_partitions.py`.
