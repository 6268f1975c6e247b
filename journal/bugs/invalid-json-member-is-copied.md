# Invalid JSON in a member changed its struct

- **Found by.** A model that reviewed the storage fixes, while reading the code.
- **Symptom.** A member `a` of type JSON with the text `1, "b": 2` gave the struct `{"a":1, "b": 2}`.
- **Cause.** The text was copied into the document unchecked.
- **Fix.** It is validated, and invalid text fails with XX001 and the file's name. The time was not measured.
- **Test.** `PageValidationTest.refusesJsonMemberThatWouldAddMembers`.
