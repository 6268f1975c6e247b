# One flipped bit in a DELTA page ended two workers

- **Found by.** A model that tested the system independently.
- **Symptom.** `OutOfMemoryError` on the worker and on that of the retry.
- **Cause.** The library's readers allocate the value count, block size and prefix lengths that a page declares.
- **Fix.** `DeltaPages` compares them with the page header and with each other, and reserves the result first. The lengths that Thrift allocates in a footer are bounded by the footer's size.
- **Cost.** The lengths of a DELTA_BYTE_ARRAY page are decoded twice. Not measured.
- **Test.** `PageValidationTest.refusesDeltaPageThatDeclaresTooMuch`.
