package io.sluice.runtime.stream;

import io.sluice.runtime.memory.HeapRegions;

/**
 * The unit of data in a stream. Immutable.
 *
 * @param data holds the content in its first {@code length} bytes
 * @param checksum any digest of the content; the end of the stream verifies the sum of them
 */
public record Frame(byte[] data, int length, int rowCount, long checksum) {
  public static final Frame EMPTY = new Frame(new byte[0], 0, 0, 0);

  /** Returns what the content takes of the heap, which an endpoint reserves. */
  long measureHeapBytes() {
    return HeapRegions.measureArray(length);
  }
}
