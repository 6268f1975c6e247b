# Long JSON keys failed, or exhausted the heap

- **Found by.** The internal error by a model that tested the system independently, and the rest by the model that fixed it.
- **Symptom.** A struct with a field name of 200,000 characters gave XX000, and such a key in `jsonb` 22P02. After 4,000 distinct keys of 45,000 characters, a cluster with one worker of 256 MB answered 57P03.
- **Cause.** Jackson limits names to 50,000 characters, also in a serialized plan. Its factory retains up to 6,000 shorter ones, outside any reservation.
- **Fix.** Plans have no such limit. A document with a key of over 256 bytes is parsed again by a factory that retains nothing. An HTTP request with such a key, which was never valid, is refused while it is parsed.
- **Cost.** Such a document is parsed up to twice, the second time more slowly.
- **Test.** `regression/errors/long_field_name_fails.py`.
