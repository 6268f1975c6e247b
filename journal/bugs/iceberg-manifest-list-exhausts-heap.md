# A long manifest list ended its coordinator

- **Found by.** The model that bounded the replies of REST catalogs, while reading the code.
- **Symptom.** A snapshot with 500,000 manifests ended a node of 128 MB at its start.
- **Cause.** The list was parsed whole before its files were counted and reserved.
- **Fix.** Its read is reserved. A list above 64 kB is first counted, and reserves one file for each manifest.
- **Cost.** One more request for the size of each new list, and a second read of a long one. Not timed.
- **Test.** `regression/crashes/iceberg_manifest_list_exhausts_heap.py`.
