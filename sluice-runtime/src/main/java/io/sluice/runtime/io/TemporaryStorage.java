package io.sluice.runtime.io;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Creates the files that hold spilled data. */
@FunctionalInterface
public interface TemporaryStorage {
  /**
   * A file that is deleted when it is closed. Methods may block and may be called concurrently.
   * They leave the position of a buffer unchanged.
   */
  interface TemporaryFile {
    /** Writes the remaining bytes of {@code source} at {@code position}. */
    void writeBytes(long position, ByteBuffer source) throws IOException;

    /** Fills the rest of {@code target} with the bytes at {@code position}. */
    void readBytes(long position, ByteBuffer target) throws IOException;

    void close() throws IOException;
  }

  TemporaryFile createFile() throws IOException;
}
