# Many wide files ended a node that ran no query

- **Found by.** A model that tested the system independently.
- **Symptom.** `OutOfMemoryError` when 2,000 files with 1,500 columns appeared.
- **Cause.** A manifest held up to 2,048 files whatever their width, and nodes hold all footers of a manifest together. Neither those nor the manifests' column summaries were reserved.
- **Fix.** A manifest has at most 131,072 entries for columns and chunks. Opening manifests is bounded by bytes, the catalog reserves their summaries, and a stream reserves the footers that the cache has not.
- **Cost.** A table of small files with over 32 columns, or with very many row groups, has more manifests, and so more segments for each tenant. Not measured.
- **Test.** `ManifestPackerTest.boundsTheFootersOfOneManifest` and `regression/crashes/many_wide_files_exhaust_heap.py`.
