# Steadily created directories expired a table

Found by a model that reviewed the last changes independently. A writer created 50 directories a second and wrote each one's file 40 ms later. No refresh
succeeded.

**Cause.** Each directory that was created during a pass and modified after it discarded the cutoff.

**Fix.** Only a file in such a directory from before that pass's end does, because only its arrival is ambiguous. Many new directories that each get files on
both sides of every pass's end can still delay a refresh.

**Test.** `regression/errors/new_directories_expire_table.py`.
