# The dictionary of a deleted tenant stayed on disk

- **Found by.** An earlier audit of the code by a model.
- **Cause.** Unused dictionaries were sought only after a sixteenth of the tier had been freed, and then forgotten, not erased.
- **Fix.** A dictionary's records, also replaced ones, are overwritten with zeros when its last stored column is deleted.
- **Cost.** Two passes over the tier's index for each deletion. Not timed.
- **Test.** `DiskTierTest.erasesDictionaryWithItsLastColumn`.
