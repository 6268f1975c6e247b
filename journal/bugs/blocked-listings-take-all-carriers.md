# Blocked listings and delete files kept the carriers of all virtual threads

- **Found by.** A model that read the code.
- **Symptom.** With as many blocked directories as cores, no virtual thread ran: no refresh of any table, and no request to S3 of a short query.
- **Cause.** [An earlier fix](blocked-files-stop-all-refreshes.md) moved only the reads of leased files and network volumes to platform threads. Listings, statuses, and all calls below a local `--data` stayed on virtual threads, also where a link leads to a file server.
- **Fix.** `PlatformCall` moves every file system call of the object store from a virtual thread to a platform thread. Its pool has a thread for each core, and doubles after 200 ms in which calls are queued and none ends.
- **Failed attempt.** The first version gave each single call a permit, a timer and an idle thread. 1,000 idle tables then took twice the CPU time, and `many_tables_publish_quadratically.py` failed on three cores. Calls are now queued, and related ones move together.
- **Rejected.** A platform thread for each refresh or pass. Thousands of tables would start as many threads, and the memory of a watch is confined to its thread.
- **Cost.** One round trip between threads for an idle refresh, and about six for a new file. On three cores of a busy machine, the delay of that script was 2.3 s, against 3.2 s in the next run without the fix, which is within their noise.
- **Test.** `PlatformCallTest`.
