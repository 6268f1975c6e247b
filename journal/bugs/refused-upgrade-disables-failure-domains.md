# A refused upgrade left its halves in force

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** An upgrade that an invalid `tenant-limits.json` had refused restarted nothing, but left `upgrade-half`. The loss of one domain then read 9 to 11 MB of source files.
- **Cause.** The nodes were checked after the division, and only a failure of the division deleted its files.
- **Fix.** [Each role is checked first](upgrade-with-refused-view-strands-half.md), and any failure deletes the files while all original processes still run.
- **Cost.** None. A command that is killed still leaves the files, until it is repeated.
- **Test.** `regression/operation/upgrade_with_refused_view_strands_half.py` checks that no file remains. The finder's script passes too.
