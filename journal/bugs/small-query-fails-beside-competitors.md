# Not reproduced: 53200 for a query that holds little memory

- **Found by.** A model that tested the system independently.
- **Symptom.** Queries were reported to fail with 53200 beside competitors while they held 1.7 MB. There was no script.
- **Tried.** On one worker of 256 MB, 12 concurrent groupings, joins, windows and distinct counts of 1.5 million keys of 40 bytes, beside 60 small distinct counts. All 72 queries succeeded. [A related failure](parallel-spill-fails-with-53200.md) had been fixed by then.
