# A damaged footer length failed its whole table with 53200

- **Found by.** A model that tested the storage fixes independently.
- **Symptom.** One flipped bit in the trailer of a 40 MB file failed queries that exclude the file's partition. No release had this.
- **Cause.** The new reservation for footers took the length as declared.
- **Fix.** Before it reserves for a footer above 1 MB, the reader checks that one begins there.
- **Cost.** One read of 3 bytes for each such footer.
- **Test.** `FooterParserTest.failsOnlyTheFileWhoseDamagedFooterLengthExceedsThePool`.
