# An infinite date was corrupt once its column was widened

Found by a model that tested the clients and connectors independently. Beside a file with timestamps, it gave XX001.

**Cause.** The day number was multiplied without a test for infinity.

**Fix.** It becomes the infinite timestamp.

**Test.** `SchemaMergerTest.widensInfiniteDates`.
