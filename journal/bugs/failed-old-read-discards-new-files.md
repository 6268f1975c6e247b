# A failed read of an old snapshot discarded the cached rows of newer files

- **Found by.** A model that tested the system independently.
- **Cause.** After any failure, a scan removed all parts of the group that its snapshot lacked, although they may only be newer.
- **Fix.** It removes a part only if the failure shows that its file is gone.
- **Same place.** A request that no load of a plan covered was dropped, on the assumption that its tenant has no rows. It is now looked up again, and else streamed. No trigger of a lost row is known.
- **Cost.** One failure removes one file's parts; the periodic sweep removes the others.
- **Test.** `regression/errors/failed_old_read_discards_new_files.py`.
