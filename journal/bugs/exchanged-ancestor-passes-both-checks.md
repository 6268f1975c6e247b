# A snapshot had files of two directories that were exchanged in a loop

- **Found by.** `regression/wrong_answers/exchanged_directories_mix_versions.py`, once, on overloaded cores.
- **Symptom.** `system.tables` had 367 rows for a table whose versions have 200 and 400.
- **Cause.** From reading the code: a listing checks the table's directory, and then its ancestors for a move and a move back. The first check saw the listed directory. The second saw the other one, and took it for unchanged because it compared no inodes. The failure did not repeat, so this cause is not confirmed.
- **Fix.** `PathComponents` compares inodes too.
- **Cost.** None.
- **Test.** `PathComponentsTest`.
