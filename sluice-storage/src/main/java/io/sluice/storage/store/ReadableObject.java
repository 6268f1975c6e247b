package io.sluice.storage.store;

import java.util.function.Supplier;

/**
 * One version of an object, open for reading. Failures are reported as {@link ObjectStore}
 * describes.
 */
public interface ReadableObject extends AutoCloseable {
  /** Reads exactly {@code length} bytes, beginning at {@code position} in the object. */
  void readFully(long position, byte[] target, int offset, int length);

  /** Returns the read size that amortizes the latency of one request. */
  int getPreferredReadBytes();

  /** Runs {@code reader}, which makes several calls of this object, on a thread that suits them. */
  default <T> T runReads(Supplier<T> reader) {
    return reader.get();
  }

  @Override
  void close();
}
