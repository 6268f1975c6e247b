# A key of an ASOF JOIN overtook its guard

- **Found by.** A model that tested the SQL layer independently. The finder's script is `asof_join_key_overtakes_guard.py`.
- **Symptom.** `ON reference ~ '^[0-9]+$' AND reference::bigint = product_id AND ...` failed with `22P02`.
- **Cause.** The conditions on the left input guarded only the inequality's operand. A right key was tested for NULL before later conditions on that input.
- **Fix.** The conditions on each input guard all of its keys.
- **Cost.** None known; not measured.
- **Test.** `event_analytics.test`.
