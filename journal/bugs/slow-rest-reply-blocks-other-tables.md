# A slow reply of a REST catalog expired other tables

- **Found by.** A model that reviewed the storage fixes independently. No release had it.
- **Cause.** The reply was read from its socket while it held the memory that all tables share for parsing.
- **Fix.** After 0.2 s it trades that share for a reservation in the pool, if there is room.
- **Test.** `regression/errors/slow_rest_reply_blocks_other_tables.py`.
