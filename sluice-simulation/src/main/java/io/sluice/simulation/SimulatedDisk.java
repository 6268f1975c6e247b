package io.sluice.simulation;

import io.sluice.runtime.io.TemporaryStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Temporary files in memory, with injectable faults. Not thread-safe. */
public final class SimulatedDisk implements TemporaryStorage {
  private int openFileCount;
  private boolean full;
  private boolean corrupting;

  @Override
  public TemporaryFile createFile() {
    openFileCount++;
    return new MemoryFile();
  }

  public int getOpenFileCount() {
    return openFileCount;
  }

  /** Sets whether writes fail. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Sets whether each read returns one wrong bit. */
  public void setCorrupting(boolean corrupting) {
    this.corrupting = corrupting;
  }

  private final class MemoryFile implements TemporaryFile {
    private byte[] content = {};
    private boolean closed;

    @Override
    public void writeBytes(long position, ByteBuffer source) throws IOException {
      checkOpen();
      if (full) {
        throw new IOException("No space left on device");
      }
      int endPosition = Math.toIntExact(position + source.remaining());
      if (endPosition > content.length) {
        content = Arrays.copyOf(content, Math.max(endPosition, 2 * content.length));
      }
      source.get(source.position(), content, (int) position, source.remaining());
    }

    @Override
    public void readBytes(long position, ByteBuffer target) throws IOException {
      checkOpen();
      target.put(target.position(), content, (int) position, target.remaining());
      if (corrupting) {
        int index = target.position() + target.remaining() / 2;
        target.put(index, (byte) (target.get(index) ^ 1));
      }
    }

    @Override
    public void close() throws IOException {
      checkOpen();
      closed = true;
      openFileCount--;
    }

    private void checkOpen() throws IOException {
      if (closed) {
        throw new IOException("File is closed");
      }
    }
  }
}
