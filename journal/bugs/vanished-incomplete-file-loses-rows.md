# A compaction's output that vanished took its rows along

Found by a model that tested the system independently. The output was seen without a footer, was completed, and was renamed between the next listing and the
read of its footer. The snapshot had neither it nor its inputs.

**Cause.** Only a file that had no earlier state caused another listing when it vanished.

**Fix.** Footers are read between passes, and no pass is confirmed while a listed file has vanished. A version that is listed again and still cannot be opened
is unreadable, not omitted.

**Test.** `regression/wrong_answers/vanished_incomplete_file_loses_rows.py`.
