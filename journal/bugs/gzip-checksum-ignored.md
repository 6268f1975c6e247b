# The checksum of a gzip page was never verified

- **Found by.** The model that fixed the checksums of large pages, while reading the code.
- **Symptom.** A damaged gzip page without a page CRC could give other values.
- **Cause.** The reader took exactly the page's bytes from the stream, and gzip verifies its trailer only when a reader goes past the end.
- **Fix.** Pages of up to 4 MB are decompressed whole, and past their end. A larger one without a page CRC is decompressed once in advance, as is a ZSTD page with a checksum.
- **Cost.** A buffer of the page's size instead of 64 KB, as for the other codecs. Those large pages are decompressed twice. Not measured.
- **Test.** `PageValidationTest.verifiesChecksumOfGzip` and `verifiesChecksumOfLargeZstdPage`.
