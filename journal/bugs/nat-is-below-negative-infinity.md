# A NaT compared below -infinity

- **Found by.** A model that tested the core independently.
- **Symptom.** A NaT in fastparquet's required column of microseconds printed as `-infinity`, but was less than `'-infinity'`.
- **Cause.** NaT is the least int64, and `-infinity` is encoded as the next one.
- **Fix.** The reader raises that timestamp, and the least int32 of a date, to `-infinity`, in values and bounds. In milliseconds it used to fail with 22003. It costs a pass over the decoded values, which was not timed.
- **Test.** `FooterParserTest.readsLeastIntegerAsNegativeInfinity`.
