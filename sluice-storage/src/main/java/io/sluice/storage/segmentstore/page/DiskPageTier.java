package io.sluice.storage.segmentstore.page;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.segmentstore.object.Checksums;
import io.sluice.storage.segmentstore.object.FileTransfers;
import io.sluice.storage.segmentstore.object.ObjectKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of a remote store's pages on the local disk. Thread-safe; reads and writes block.
 *
 * <p>Each object has a sparse file, in which a page lies at its own offset after a header. A page
 * is present exactly if its bytes have its checksum. So there is no index of pages and no sync, and
 * a crash, a full disk or a damaged file causes only misses. The header holds an upper bound of the
 * file's used bytes. The least recently used files are deleted whole.
 */
public final class DiskPageTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskPageTier.class);

  /** The unit in which file systems allocate, and the length of the header. */
  private static final int BLOCK_BYTES = 4096;

  /** Stands for a slash in a file's name. No key has it. */
  private static final char SEPARATOR = '+';

  private static final class CachedFile {
    /** Orders the file's writes and its deletion, so that no file exists without its entry. */
    final ReentrantLock lock = new ReentrantLock();

    /** Guarded by the tier. */
    long usedBytes = BLOCK_BYTES;

    /** The file is known to have no hole before this offset of its object. */
    volatile long completeBytes;
  }

  private final Path directory;
  private final long capacityBytes;
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /** From the least recently used. */
  @GuardedBy("this")
  private final Map<ObjectKey, CachedFile> files = new LinkedHashMap<>(16, 0.75f, true);

  @GuardedBy("this")
  private long usedBytes;

  /** Takes over the files that an earlier process has left in {@code directory}. */
  public DiskPageTier(Path directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    try {
      createDirectory();
      try (Stream<Path> paths = Files.list(directory)) {
        paths
            .map(path -> Map.entry(path, path.toFile().lastModified()))
            .sorted(Map.Entry.comparingByValue(Comparator.naturalOrder()))
            .forEach(entry -> adoptFile(entry.getKey()));
      }
    } catch (IOException failure) {
      reportFailure(failure);
    }
    evictFiles();
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns whether any page of {@code object} may be present, and counts that as a use. */
  synchronized boolean hasObject(ObjectKey object) {
    return files.get(object) != null;
  }

  /** Returns whether this process has written {@code page} and all that precedes it. */
  synchronized boolean hasWritten(PageKey page) {
    return files.get(page.object()) instanceof CachedFile file
        && page.getEndOffset() <= file.completeBytes;
  }

  synchronized List<ObjectKey> listObjects() {
    return List.copyOf(files.keySet());
  }

  /** Reads the pages of one object into {@code targets}, and returns which of them are present. */
  boolean[] readPages(List<PageKey> keys, List<byte[]> targets) {
    boolean[] isPresent = new boolean[keys.size()];
    try (FileChannel channel = FileChannel.open(resolveFile(keys.getFirst().object()))) {
      for (int index = 0; index < keys.size(); index++) {
        PageKey key = keys.get(index);
        ByteBuffer target = ByteBuffer.wrap(targets.get(index), 0, key.length());
        isPresent[index] =
            FileTransfers.tryReadFully(channel, BLOCK_BYTES + key.offset(), target)
                && Checksums.computeChecksum(target) == key.checksum();
      }
    } catch (IOException failure) {
      LOGGER.debug("Cannot read the copy of object={}", keys.getFirst().object(), failure);
    }
    return isPresent;
  }

  /**
   * Stores the adjacent {@code parts} from {@code offset} of {@code object}, if that is possible.
   */
  void writeRange(ObjectKey object, long offset, List<ByteBuffer> parts) {
    long endOffset = offset + parts.stream().mapToLong(ByteBuffer::remaining).sum();
    long addedBytes = (Math.ceilDiv(endOffset, BLOCK_BYTES) - offset / BLOCK_BYTES) * BLOCK_BYTES;
    if (addedBytes + BLOCK_BYTES > capacityBytes) {
      return;
    }
    CachedFile file = acquireFile(object);
    file.lock.lock();
    try {
      long fileBytes = addUsage(object, file, addedBytes);
      if (fileBytes > 0) {
        writeFile(resolveFile(object), fileBytes, offset, parts);
        file.completeBytes =
            offset <= file.completeBytes
                ? Math.max(endOffset, file.completeBytes)
                : file.completeBytes;
      }
    } catch (IOException failure) {
      reportFailure(failure);
    } finally {
      file.lock.unlock();
    }
    evictFiles();
  }

  void deleteObject(ObjectKey object) {
    CachedFile file;
    synchronized (this) {
      file = files.get(object);
    }
    if (file == null) {
      return;
    }
    file.lock.lock();
    try {
      if (isCurrent(object, file)) {
        Files.deleteIfExists(resolveFile(object));
      }
    } catch (IOException failure) {
      reportFailure(failure);
    } finally {
      removeFile(object, file);
      file.lock.unlock();
    }
  }

  private void writeFile(Path path, long fileBytes, long offset, List<ByteBuffer> parts)
      throws IOException {
    createDirectory();
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      FileTransfers.writeFully(channel, 0, ByteBuffer.allocate(Long.BYTES).putLong(0, fileBytes));
      long position = BLOCK_BYTES + offset;
      for (ByteBuffer part : parts) {
        FileTransfers.writeFully(channel, position, part);
        position += part.remaining();
      }
    }
  }

  private void createDirectory() throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  private void adoptFile(Path path) {
    String keyPath = path.getFileName().toString().replace(SEPARATOR, '/');
    if (!ObjectKey.isValidPath(keyPath)) {
      return;
    }
    ObjectKey object = new ObjectKey(keyPath);
    CachedFile file = acquireFile(object);
    try (FileChannel channel = FileChannel.open(path)) {
      ByteBuffer header = ByteBuffer.allocate(Long.BYTES);
      long maxBytes = Math.ceilDiv(channel.size(), BLOCK_BYTES) * BLOCK_BYTES;
      boolean isValid = FileTransfers.tryReadFully(channel, 0, header) && header.getLong(0) > 0;
      long fileBytes = isValid ? Math.min(header.getLong(0), maxBytes) : maxBytes;
      addUsage(object, file, Math.max(0, fileBytes - BLOCK_BYTES));
    } catch (IOException _) {
      deleteObject(object);
    }
  }

  private synchronized CachedFile acquireFile(ObjectKey object) {
    CachedFile file = files.get(object);
    if (file == null) {
      file = new CachedFile();
      files.put(object, file);
      usedBytes += file.usedBytes;
    }
    return file;
  }

  private synchronized boolean isCurrent(ObjectKey object, CachedFile file) {
    return files.get(object) == file;
  }

  /** Returns the file's new usage, or 0 if it has been deleted. */
  private synchronized long addUsage(ObjectKey object, CachedFile file, long addedBytes) {
    if (!isCurrent(object, file)) {
      return 0;
    }
    usedBytes += addedBytes;
    file.usedBytes += addedBytes;
    return file.usedBytes;
  }

  private synchronized void removeFile(ObjectKey object, CachedFile file) {
    if (files.remove(object, file)) {
      usedBytes -= file.usedBytes;
    }
  }

  private void evictFiles() {
    while (findVictim() instanceof ObjectKey victim) {
      deleteObject(victim);
    }
  }

  private synchronized @Nullable ObjectKey findVictim() {
    return usedBytes > capacityBytes ? files.keySet().iterator().next() : null;
  }

  private Path resolveFile(ObjectKey object) {
    return directory.resolve(object.path().replace('/', SEPARATOR));
  }

  private void reportFailure(IOException failure) {
    if (!hasFailed.getAndSet(true)) {
      LOGGER.warn(
          "Cannot keep pages in directory={}, so they are read from the segment store again: {}",
          directory,
          failure.toString());
    }
  }
}
