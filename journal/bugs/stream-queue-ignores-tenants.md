# One tenant's uncached scans delayed another tenant's cursor

- **Found by.** A model that reviewed the memory fixes independently.
- **Symptom.** Beside 30 such scans, each `FETCH` after a pause took 8 to 20 s instead of 0.3 s. No release had this.
- **Cause.** Scans that [wait for buffers](resumed-cursors-lack-memory.md) had one queue in the order of arrival.
- **Fix.** Tenants take turns, the one with the fewest holders first, and a scan yields only to its own tenant or to one with fewer holders.
- **Cost.** A scan can still wait for one time slice of 1 s, and for one of each waiting scan of its own tenant.
- **Test.** `StreamQueueTest`.
