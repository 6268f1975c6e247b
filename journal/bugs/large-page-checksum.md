# Damage in a page above 4 MB gave a wrong sum

- **Found by.** A model that tested the system independently.
- **Symptom.** One flipped bit in a page of 8 MB changed `sum(amount)` without an error, although the page had a CRC.
- **Cause.** `PageReader` verified only the pages that it buffered whole.
- **Fix.** A large page is read once for its checksum before any value is used. Verifying at the end of the stream was rejected, because a scan of one tenant stops in the middle of a page.
- **Cost.** Such pages are read twice, on S3 too. Pages without a CRC are not affected. Not measured.
- **Test.** `PageValidationTest.verifiesChecksumOfPageOfAnySize`.
