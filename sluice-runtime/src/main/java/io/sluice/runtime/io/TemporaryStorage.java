package io.sluice.runtime.io;

import java.io.IOException;

/** Creates the files that hold spilled data. */
@FunctionalInterface
public interface TemporaryStorage {
  /** A file that is deleted when it is closed. Methods may block and may be called concurrently. */
  interface TemporaryFile {
    void writeBytes(long position, byte[] source) throws IOException;

    /** Fills {@code target} with the bytes at {@code position}. */
    void readBytes(long position, byte[] target) throws IOException;

    void close() throws IOException;
  }

  TemporaryFile createFile() throws IOException;
}
