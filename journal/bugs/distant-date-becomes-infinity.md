# A stored date outside the supported years was read as infinity

- **Found by.** The audit of [default branches in conversions](integers-beside-real-become-zero.md).
- **Symptom.** A file's date of the year 5,000,000 printed as `infinity`.
- **Cause.** Every value outside the finite range counts as infinite, and the reader did not check the range.
- **Fix.** Such a value fails with 22003, unless it is an encoding of infinity or NaT.
- **Test.** `FooterParserTest.refusesFiniteTimeOutOfRange`.
