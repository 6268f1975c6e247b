# Streamed LZ4 pages ended a worker

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** Two clients on 500 columns with LZ4_RAW pages of 4.8 MB ended a worker of 256 MB.
- **Cause.** The [fix for ZSTD and Brotli](unreserved-windows-and-copies.md) missed the 192 kB buffer of the LZ4 decoder.
- **Fix.** A streamed page reserves it. The worker then survived the finder's script, whose queries reached their timeout of 20 s on shared cores.
- **Cost.** Fewer such columns fit in a pool.
- **Test.** `StreamWindowsTest.reservesBufferOfLz4Decoder`, which fails without the fix.
