# After a cut, a sorted result whose rows had left stalled for over 30 s

- **Found by.** A model that tested hangs independently.
- **Symptom.** The attempt that worked started after 31 to 33 s.
- **Cause.** The wait of a delivering attempt counted as 0, since it might have been for the client.
- **Fix.** It counts up to the 8 s in which a link fails.
- **Cost.** Such a query moves to one worker one attempt earlier.
- **Test.** `regression/hangs/cut_during_ordered_result_exceeds_30_s.py`.
