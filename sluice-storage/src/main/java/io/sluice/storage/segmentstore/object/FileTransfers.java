package io.sluice.storage.segmentstore.object;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Positional reads and writes in bounded steps. A channel copies a heap buffer through a direct one
 * of the same size, which its thread then keeps.
 */
public final class FileTransfers {
  private static final int STEP_BYTES = 128 << 10;

  private FileTransfers() {}

  /** Fills {@code target} without moving its position. Returns false if the file ends first. */
  public static boolean tryReadFully(FileChannel channel, long position, ByteBuffer target)
      throws IOException {
    for (int doneBytes = 0; doneBytes < target.remaining(); ) {
      int readBytes = channel.read(sliceStep(target, doneBytes), position + doneBytes);
      if (readBytes < 0) {
        return false;
      }
      doneBytes += readBytes;
    }
    return true;
  }

  /** Writes {@code source} without moving its position. */
  public static void writeFully(FileChannel channel, long position, ByteBuffer source)
      throws IOException {
    for (int doneBytes = 0; doneBytes < source.remaining(); ) {
      doneBytes += channel.write(sliceStep(source, doneBytes), position + doneBytes);
    }
  }

  private static ByteBuffer sliceStep(ByteBuffer buffer, int doneBytes) {
    return buffer.slice(
        buffer.position() + doneBytes, Math.min(STEP_BYTES, buffer.remaining() - doneBytes));
  }
}
