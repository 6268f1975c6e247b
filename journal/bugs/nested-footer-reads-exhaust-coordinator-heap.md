# A coordinator with 1,000 tables on S3 ran out of heap at its start

- **Found by.** A model that ran the crash scripts at ten times their size.
- **Symptom.** The script of [100 tables](many-s3-tables-exhaust-coordinator-heap.md) with ten times its tables and files ended a coordinator of 256 MB after 270 s. A second run also filled its heap.
- **Cause.** `CatalogReads` counted the summary of a manifest as one read, but each started up to 64 footer reads of its own. A heap dump had over 5,000 of them, with 82 MB of buffers.
- **Fix.** A read within such a read needs a permit too, except for the first. The same script then passed, in one run of 284 s.
- **Cost.** Many tables share 240 reads in that phase too. The time was not measured. Workers are unchanged.
- **Test.** `CatalogReadsTest.boundsTheReadsWithinOtherReads`. It calls the new method, so only the script was run without the fix.
