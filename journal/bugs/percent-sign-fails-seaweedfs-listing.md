# A percent sign in a path failed a listing on SeaweedFS

- **Found by.** A model that tested the clients and connectors independently. No release had this.
- **Symptom.** A table of 1,200 keys below `discount=10%/` failed with XX000 at every refresh.
- **Cause.** Listings [request encoded keys](s3-control-character-fails-table.md). SeaweedFS echoes `StartAfter` and `Prefix` unencoded, and the SDK threw while it decoded them.
- **Fix.** Those fields are unused, so they are removed from the reply before the SDK decodes it.
- **Cost.** One more pass over a listing's reply; not measured.
- **Test.** `regression/errors/percent_sign_fails_seaweedfs_listing.py`, on a mock. The original case also passed on SeaweedFS.
