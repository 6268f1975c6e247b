# A cached partial result referred to a dictionary that was gone

Found by a model that tested the system independently. After a file was deleted, a repeated aggregation over a join failed with XX000 in every execution.

**Cause.** A state kept the codes of any dictionary that some run of its execution had, but its key covers only those of its own run.

**Fix.** A state keeps only the codes of its own run's dictionaries, and the values of other columns. Such states may be larger; that was not measured.

**Test.** `regression/errors/reused_state_lacks_dictionary.py`.
