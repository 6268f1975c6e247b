# A wide Parquet export's footer filled the coordinator

**Found by.** A model that tested result formats independently. The finder's script is `wide_parquet_export_exceeds_client_memory.py`.

**Symptom.** An export of 1,600 columns failed with 53200 after 12,000 rows on a coordinator of 128 MB, although its client read at once.

**Cause.** The coordinator kept the Thrift objects of every column chunk, and reserved 640 bytes for each, until it built the whole footer.

**Fix.** It keeps each row group's metadata compressed, and sends the footer in pieces of 64 kB as the socket takes them. The result stays
open until the last piece. The memory still grows with the export, by under 16 bytes for each column chunk: a footer must list them all, and
the length of a result is not known at its first byte.
Ten times the export, with a footer of 40 MB, completed on the same coordinator.

**Cost.** Each row group's metadata is compressed once and parsed twice; not measured.

**Test.** `ColumnarEncoderTest.keepsLargeParquetFooterCompressedAndEmitsItInPieces`

The remaining limit has no script: an export of 1.75 GB with 1,600 columns took nearly three minutes on two busy cores, and still fit a coordinator of 128 MB.
