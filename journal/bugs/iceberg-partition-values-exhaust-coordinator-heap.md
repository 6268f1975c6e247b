# Iceberg partition values ended a coordinator

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** A table of 100,000 files with eight identity partition columns held about twice its reservation. About 15 slow exports of another table then ended a coordinator of 256 MB.
- **Cause.** Each file's partition tuple, overlay and bounds had their own copy of each value, and its descriptor has the values again. None of that was reserved.
- **Fix.** `ManifestValues` interns the values of one data or delete manifest, and reserves the remainder while the manifest is read. With 50,000 files, the live heap that the eight columns add fell from 1,030 to 480 bytes a file.
- **Cost.** The 704 bytes of a file include 128 for these values, which covers the bounds of a numeric tenant column. Tables with more hold fewer files, and give 53200 above that: the table of the symptom now does.
- **Not covered.** After a manifest is rewritten, a file keeps its earlier values beside the new manifest's equal ones, and only those are reserved. No crash from that is known.
- **Test.** `regression/crashes/iceberg_bounds_exhaust_coordinator_heap.py`, which fails without the fix.
