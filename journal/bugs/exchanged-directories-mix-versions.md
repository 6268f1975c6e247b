# Two renames within one open gave a file another's bytes

- **Found by.** The model that fixed switched links suspected it, and another reproduced it.
- **Symptom.** After `--data` had been exchanged with another directory and back in a loop, 2 of 40 tables kept returning the other version's value, and 2 kept failing. The coordinator could read footers of both versions in the same way, which explains mixed row counts in `system.tables`.
- **Cause.** The status of the path was read before and after `open`, and both renames fitted in between.
- **Fix.** An `O_PATH` descriptor fixes the file first. Its channel and its status both come from `/proc/self/fd`.
- **Cost.** One more `open` for each opened file, and fewer status reads. Not timed.
- **Test.** `regression/wrong_answers/exchanged_directories_mix_versions.py`.
