# A truncated export exited with 0

**Found by.** A model that tested the system independently.

**Symptom.** With a full disk, `sluice query` left a partial CSV file and exited with 0. `set-user` replaced a password that it could not
print.

**Cause.** `PrintWriter` and `System.out` ignore write errors.

**Fix.** All commands write through `CheckedOutputStream`, whose first failed write ends the command with status 1 and the cause. `set-user`
prints the password before it changes the file.

**Test.** `SecurityCommandTest.changesNothingIfPasswordCannotBePrinted` and `regression/wrong_answers/query_output_error_exits_zero.py`.
