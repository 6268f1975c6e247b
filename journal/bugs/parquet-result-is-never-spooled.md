# A result of large chunks was never spooled

**Found by.** A model that tested result formats independently. The finder's script is `parquet_result_is_never_spooled.py`.

**Symptom.** A paused Parquet export failed with 08006 when its workers were restarted, and nothing was spooled. Rows of over 256 kB had the
same cause.

**Cause.** While a large chunk waited in the connection, the attempt got no credit, so the spool had nothing to write. The spool also never
reused the bytes that its client had read.

**Fix.** A spooling result gets credit for each spooled chunk. The connection still holds only one waiting large chunk. A spool file that
cannot grow is a ring.

**Cost.** A slow client's Parquet result takes spool space.

**Test.** `FailureHandlingTest.spoolsLargeChunksInADrain`, `ResultSpoolTest`
