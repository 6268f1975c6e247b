# A refused schema stayed reserved after its file had left

- **Symptom.** On a busy machine, `SchemaMemoryTest.refusesSchemasThatDoNotFitUntilTheirFilesLeave` found the table still without memory.
- **Cause.** Footers are read concurrently, and their results are recorded in order. If the first file was refused, none was recorded, so the next refresh saw no change and released nothing. It then failed on reserving its listing, before it could notice a removal.
- **Fix.** The start of a read marks the table as changed.
- **Test.** `SchemaMemoryTest.releasesSchemaOfRefreshInWhichNoReadSucceeded` reaches that state without a race.
