# The lists of an Iceberg table's delete files ended coordinators and workers

- **Found by.** A model that tested the connectors independently.
- **Symptom.** One `count(*)` over 950 upsert commits, under 2 MB of Parquet, ended a coordinator of 256 MB. With 1,440 commits and a larger coordinator, it ended both workers.
- **Cause.** Each part's descriptor lists the delete files that apply to it, which is quadratic in the commits. A start message carried these descriptors without a bound or a reservation.
- **Fix.** The coordinator reserves a message's manifests before it encodes them, and refuses with 53200 more than a sixth of the worker's pool. A delete file's location is written as a difference to its data file's, and an opened part keeps no list of them. Sharing one list among the parts would remove the quadratic size, but changes how every cache identifies a part.
- **Cost.** One more lookup for each manifest of a start message; not measured by itself. With 256 MB, 720 commits answer and 950 are refused.
- **Test.** `regression/crashes/equality_deletes_exhaust_heap.py`.
