package io.sluice.storage.cache.export;

import static java.util.Objects.requireNonNull;

import io.sluice.storage.segment.DecodedChunk;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one decoded chunk: in a file of the {@link ChunkSpool} if that has room, or else in
 * memory. Calls block. Not thread-safe.
 */
final class ChunkStore implements DecodedChunk.BlockStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkStore.class);
  private static final int BYTES_PER_ARRAY = 96;

  private final @Nullable ChunkSpool spool;
  private final Runnable discardAction;
  private final NavigableMap<Long, byte[]> arraysByPosition = new ConcurrentSkipListMap<>();
  private @Nullable Path path;
  private @Nullable RandomAccessFile file;
  private long endPosition;
  private long fileBytes;
  private long retainedBytes;

  /** The spool runs {@code discardAction} on any thread when it needs the file's space. */
  ChunkStore(@Nullable ChunkSpool spool, Runnable discardAction) {
    this.discardAction = discardAction;
    this.spool = spool;
  }

  @Override
  public long appendBlocks(List<byte[]> blocks) {
    long startPosition = endPosition;
    long byteCount = blocks.stream().mapToLong(block -> block.length).sum();
    if (byteCount > 0 && !tryWriteBlocks(blocks, byteCount)) {
      byte[] joined = new byte[Math.toIntExact(byteCount)];
      blocks.forEach(ByteBuffer.wrap(joined)::put);
      arraysByPosition.put(startPosition, joined);
      retainedBytes += BYTES_PER_ARRAY + byteCount;
    }
    endPosition += byteCount;
    return startPosition;
  }

  @Override
  public void readBlock(long position, ByteBuffer target) {
    Map.Entry<Long, byte[]> array = arraysByPosition.floorEntry(position);
    if (array != null && position - array.getKey() < array.getValue().length) {
      target.put(array.getValue(), (int) (position - array.getKey()), target.remaining());
      return;
    }
    try {
      seekFile(position)
          .readFully(target.array(), target.arrayOffset() + target.position(), target.remaining());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns whether all blocks are in the file. */
  boolean isSpooled() {
    return path != null && retainedBytes == 0;
  }

  /** Frees the blocks in memory, which nobody reads any more. Any thread may call this. */
  void dropArrays() {
    arraysByPosition.clear();
  }

  /** Closes the file until the next call. */
  void closeFile() {
    try (RandomAccessFile _ = file) {
      file = null;
    } catch (IOException failure) {
      LOGGER.debug("cannot close the file of a chunk: " + failure);
    }
  }

  /** Deletes the closed file. No block is read afterwards. Idempotent. */
  void deleteFile() {
    if (spool != null && path != null) {
      spool.deleteFile(path, fileBytes);
      path = null;
    }
  }

  private boolean tryWriteBlocks(List<byte[]> blocks, long byteCount) {
    if (spool == null || !spool.tryReserveBytes(byteCount)) {
      return false;
    }
    fileBytes += byteCount;
    path = path == null ? spool.createPath(discardAction) : path;
    try {
      // Closing the stream would close the file.
      OutputStream output =
          new BufferedOutputStream(new FileOutputStream(seekFile(endPosition).getFD()), 32 << 10);
      for (byte[] block : blocks) {
        output.write(block);
      }
      output.flush();
      return true;
    } catch (IOException failure) {
      LOGGER.debug("cannot write the file of a chunk: " + failure);
      return false;
    }
  }

  private RandomAccessFile seekFile(long position) throws IOException {
    if (file == null) {
      file = new RandomAccessFile(requireNonNull(path).toFile(), "rw");
    }
    file.seek(position);
    return file;
  }
}
