package io.sluice.runtime.io;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Temporary files in a directory. On POSIX systems they are unlinked right after their creation.
 */
public final class DiskTemporaryStorage implements TemporaryStorage {
  /** Bounds the native buffer that the JDK keeps for each thread to copy heap arrays. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private static final String FILE_PREFIX = "spill-";
  private static final String FILE_SUFFIX = ".tmp";

  private final Path directory;

  public DiskTemporaryStorage(Path directory) {
    this.directory = directory;
  }

  /**
   * Deletes the files of an earlier process that crashed, or lost power, before their unlinking was
   * durable.
   */
  public void deleteAbandonedFiles() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            Files.createDirectories(directory), FILE_PREFIX + "[0-9]*" + FILE_SUFFIX)) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  @Override
  public TemporaryFile createFile() throws IOException {
    Path path = Files.createTempFile(Files.createDirectories(directory), FILE_PREFIX, FILE_SUFFIX);
    return new DiskFile(
        FileChannel.open(
            path,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE));
  }

  private record DiskFile(FileChannel channel) implements TemporaryFile {
    @Override
    public void writeBytes(long position, ByteBuffer source) throws IOException {
      int offset = 0;
      while (offset < source.remaining()) {
        offset += channel.write(sliceBuffer(source, offset), position + offset);
      }
    }

    @Override
    public void readBytes(long position, ByteBuffer target) throws IOException {
      int offset = 0;
      while (offset < target.remaining()) {
        int byteCount = channel.read(sliceBuffer(target, offset), position + offset);
        if (byteCount < 0) {
          throw new EOFException("Temporary file ends at position=" + (position + offset));
        }
        offset += byteCount;
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer sliceBuffer(ByteBuffer buffer, int offset) {
      return buffer.slice(
          buffer.position() + offset, Math.min(buffer.remaining() - offset, MAX_TRANSFER_BYTES));
    }
  }
}
