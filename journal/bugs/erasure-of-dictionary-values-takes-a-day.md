# Deleted values could stay in dictionaries for 26 hours

- **Found by.** The manual's own deadline.
- **Symptom.** A pass could pause for 12 hours and wait for one more, and a deletion may need two passes.
- **Fix.** A pass pauses for at most 15 minutes and waits for at most 15, so the deadline is an hour plus the work of two passes. A dictionary that it cannot verify by then is sealed in memory too; before, only its records were erased.
- **Cost.** A pass of more than 29 s of work now takes more than a 32nd of one I/O thread: half of it at 15 minutes of work. These figures follow from the constants; no long production run has measured them.
- **Still open.** Rows that an Iceberg delete file masks stay cached until their data file is compacted. That file still has them, and one group serves all snapshots that contain the file, so a group without those rows would be wrong for an open transaction or after a rollback. This was not built.
- **Test.** `regression/lost_changes/deleted_values_stay_in_dictionaries.py` checks the deadline with little data.
