# Blocked listings and delete files kept the carriers of all virtual threads

- **Found by.** A model that read the code.
- **Symptom.** With as many blocked directories as cores, no virtual thread ran: no refresh of any table, and no request to S3 of a short query.
- **Cause.** [An earlier fix](blocked-files-stop-all-refreshes.md) moved only the reads of leased files and network volumes to platform threads. Listings, statuses, and all calls below a local `--data` stayed on virtual threads, also where a link leads to a file server.
- **Fix.** `PlatformCall` moves every file system call of the object store from a virtual thread to a platform thread. Twice as many as cores run at once, besides those that have taken 50 ms.
- **Rejected.** A platform thread for each refresh or pass. Thousands of tables would start as many threads, and the memory of a watch is confined to its thread.
- **Cost.** Two thread switches for each call of a refresh, or for 256 entries of a listing. Scans run on platform threads, and pay nothing.
- **Test.** `PlatformCallTest`.
