# A full temporary directory disabled compressed manifests

- **Found by.** A model that tested the system independently.
- **Symptom.** Iceberg tables with zstd manifests gave XX000 until a restart, also after the space was freed.
- **Cause.** Avro's zstd and Snappy codecs unpack native libraries in static initializers, which the JVM never repeats.
- **Fix.** Manifests are decompressed with aircompressor's Java code, and the release no longer has those libraries.
- **Test.** `regression/errors/full_temporary_directory_disables_zstd.py`.
