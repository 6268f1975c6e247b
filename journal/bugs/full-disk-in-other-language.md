# A full disk counted as an I/O error under `LANGUAGE`

- **Found by.** A model that read the fix of [spill errors](spill-write-error-is-not-retried.md).
- **Symptom.** With `LANGUAGE=de` and the C library's translations installed, a spill to a full disk gave 58030 after a further attempt, instead of 53100.
- **Cause.** The JDK reports ENOSPC only by its text. `bin/sluice` sets `LC_ALL`, but glibc 2.36 still translates by `LANGUAGE`.
- **Fix.** `bin/sluice` unsets `LANGUAGE`.
- **Test.** `regression/errors/full_disk_in_other_language.py`.
