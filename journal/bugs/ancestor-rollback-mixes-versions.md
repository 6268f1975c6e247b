# A link above a table that was switched and switched back mixed two versions

- **Found by.** A model that reviewed the storage fixes independently.
- **Symptom.** `count(*)` was 2,750 for versions of 3,000 and 1,500 rows.
- **Cause.** After a listing only the table's own directory was compared, and it was the same again.
- **Fix.** Each directory and link through which the table's path resolves is compared too, with and without notifications.
- **Cost.** Two further status reads for each component in each listing. Not timed.
- **Test.** `WatchedUpdateTest.listsAgainIfLinkAboveTableWasSwitchedAndSwitchedBack`.
