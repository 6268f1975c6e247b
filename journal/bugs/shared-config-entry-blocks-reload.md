# One unlistable entry kept a removed user's access

- **Found by.** Models that reviewed and tested `--shared-config`.
- **Symptom.** With a symbolic link loop anywhere in the location, no part was reloaded, so a removed user could still log in. `views/_base.sql` defined no view.
- **Cause.** All parts shared one recursive listing of the location, by the rules for a table's files.
- **Fix.** Each part examines only its own files: by the code of `--views` in a directory, and by a listing of its own prefix on S3. Only a part without files looks at the location, to tell an unmounted volume from a removal. A FIFO is refused, because all parts reload on one thread.
- **Cost.** Three requests for each interval on S3, instead of one.
- **Test.** `regression/connections/shared_config_entry_blocks_reload.py` and `SharedConfigTest.definesViewWhoseNameStartsWithUnderscore`.
