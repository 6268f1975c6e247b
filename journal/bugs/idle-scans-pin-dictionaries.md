# Idle cursors in a scan of cached text fill the pool

- **Found by.** The model that fixed [the retention of dictionaries by operators](sorted-cursors-retain-dictionaries.md), in a test of joins. The code before that fix has it too.
- **Symptom.** On a node of 128 MB, about 20 tenants each keep a cursor over a join that is still scanning a text column with a dictionary of 2 MB. The next tenant's query returns no row for 40 s or more, or fails with 53200. The heap stays within the reservations.
- **Cause.** From the code: an open scan pins its segment, and with it the dictionary. That memory counts as cache, so neither the idle spill nor the limit on idle attempts sees it.
- **Fix.** Pins count toward their attempt, whose result is spooled under pressure. See [the arbitrator](../memory-arbitrator.md).
- **Test.** `regression/hangs/idle_scans_pin_dictionaries.py`.
