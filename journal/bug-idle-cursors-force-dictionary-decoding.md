# Idle cursors make other tenants' operators decode their text (open)

- **Found by.** A model that tested the reservation of dictionaries independently.
- **Symptom.** Beside 16 idle cursors on a worker of 256 MB, a light `count(DISTINCT user_id)` or `GROUP BY user_id` takes 6 to 12 times as long. Its answer is right.
- **Cause.** `SharedReservations` gives its sixteenth of the pool to the first attempts until they end. The columns of later ones are decoded.
- **Fix.** None was tried. This is a cost of [the fix for retained dictionaries](bug-sorted-cursors-retain-dictionaries.md), which stays because that bug ended nodes. An attempt that is refused could reserve the dictionary in its own memory.
- **Test.** `regression/hangs/idle_cursors_force_dictionary_decoding.py`, which is expected to fail.
