# A truncated export was reported as finished

**Found by.** A model that tested result formats independently. The finder's script is `truncated_export_is_reported_finished.py`.

**Symptom.** After a read timeout had cut a Parquet result off, `GET /v1/query/ID` had the state `finished` and no reason.

**Cause.** A query ends when its last chunk reaches the connection, and a later failure did not change its record.

**Fix.** Such a failure makes the record `failed`, with its SQLSTATE and message. A client that closes its portal or connection leaves it
`finished`.

**Cost.** None known; not measured.

**Test.** `FailureHandlingTest.recordsFailedDeliveryOfFinishedQuery`
