# An S3 reply without a body emptied a table

Found by a model that tested the system independently. A listing with status 200 and no body made `sum(value)` return NULL.

**Cause.** The SDK turns an empty body into a result without fields.

**Fix.** A page without a bucket name, a truncation flag or an entry is a read error. So is a truncated one without a continuation token, and an entry without a
key, size or entity tag.

**Test.** `S3FaultTest.rejectsIncompleteListing`.
