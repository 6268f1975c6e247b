# A restored working directory kept a removed user

**Found by.** A model that tested the operator's tools independently.

**Symptom.** After the working directory was replaced by its backup, `security remove-user` exited with 0 and the user still signed in.

**Cause.** The kernel resolved the relative paths of the users, certificates, keys, views and limits in the process's original directory.

**Fix.** All reloaded files are read through absolute paths.

**Cost.** None known; not measured.

**Test.** `regression/lost_changes/restored_working_directory_keeps_removed_user.py`
