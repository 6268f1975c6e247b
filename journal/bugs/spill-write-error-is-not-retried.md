# Every failed write of a spill file counted as a full disk

- **Found by.** A model that tested the system independently, while reading the code.
- **Symptom.** An I/O error gave 53100 at once, instead of one further attempt and then 58030.
- **Cause.** `SpillFile` mapped each `IOException` of a write to 53100.
- **Fix.** Only a full disk or quota gives 53100. The JDK reports those only by their text, which [must not be translated](full-disk-in-other-language.md).
- **Test.** `SpillFileTest.otherWriteFailureIsAnIoError`.
