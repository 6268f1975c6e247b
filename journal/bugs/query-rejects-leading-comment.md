# `sluice query` rejected SQL that begins with a comment

- **Found by.** A model that tested the system independently.
- **Symptom.** "Unknown option" for a statement that begins with `--`.
- **Cause.** The argument was taken for an option.
- **Fix.** An argument that is no known option is the statement. A mistyped option beside a statement is still an error.
- **Cost.** None.
- **Test.** `CommandLineTest.printsVerifiedResults`.
