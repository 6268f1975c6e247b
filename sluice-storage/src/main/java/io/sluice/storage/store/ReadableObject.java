package io.sluice.storage.store;

/** An open object. Failures are reported as {@link ObjectStore} describes. */
public interface ReadableObject extends AutoCloseable {
  /** Reads exactly {@code length} bytes, beginning at {@code position} in the object. */
  void readFully(long position, byte[] target, int offset, int length);

  /** Returns the read size that amortizes the latency of one request. */
  int getPreferredReadBytes();

  /**
   * Returns whether the object has the version with which it was opened. If not, it is either a
   * copy of that version on another machine or different content of the same size.
   */
  boolean hasListedVersion();

  /** Closes the object, and fails if it was modified while it was open. */
  @Override
  void close();
}
