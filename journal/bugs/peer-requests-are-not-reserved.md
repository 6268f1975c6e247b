# Requests between workers had no reservation

- **Found by.** The model that fixed equality deletes, while reading the code.
- **Symptom.** None was seen: 48 queries of a table with 720 upsert commits ended none of three workers of 256 MB.
- **Cause.** A request for an extract or for deleted rows carries the descriptors of its file parts, with all their delete files, and could wait in any number.
- **Fix.** Sender and receiver reserve it, up to an eighth of the pool in all and a 64th for one. Beyond that, the worker reads the files itself.
- **Test.** `ExtractServiceTest`.
