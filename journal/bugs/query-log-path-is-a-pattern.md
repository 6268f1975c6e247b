# The query log stopped at its rotation if its path had a `%`

- **Found by.** A model that tested the system independently.
- **Symptom.** With such a state directory, no line was written once the file was full.
- **Cause.** The path became part of Logback's pattern for the archives' names.
- **Fix.** `RotatingLineFile` renames the files without a pattern.
- **Test.** `QueryLogTest.rotatesAllArchivesInDirectoryWithPatternCharacters`.
