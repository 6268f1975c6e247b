/**
 * Parquet footers and column decoding, on the calling thread.
 *
 * <p>Thrift structures and the rarer encodings come from parquet-java. PLAIN, dictionary and level
 * data are decoded here in bulk. Memory is bounded by the page size, and large pages are
 * decompressed incrementally, so the size of a row group does not matter.
 */
package io.sluice.storage.parquet;
