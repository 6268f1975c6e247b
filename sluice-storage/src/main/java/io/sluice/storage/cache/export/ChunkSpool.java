package io.sluice.storage.cache.export;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.TemporaryFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of decoded chunks, in the space that the disk tier does not use yet. They let workers
 * request a chunk minutes apart, and still have it decoded once. Thread-safe.
 */
final class ChunkSpool implements TemporaryFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkSpool.class);

  private final DiskTier diskTier;
  private final AtomicLong usedBytes = new AtomicLong();
  private final long maxPinnedBytes;
  private final AtomicLong pinnedBytes = new AtomicLong();
  private final AtomicLong lastFileNumber = new AtomicLong();

  /** The oldest first, each with the action that deletes it unless its chunk is in use. */
  @GuardedBy("this")
  private final SequencedMap<Path, Runnable> discardActions = new LinkedHashMap<>();

  ChunkSpool(DiskTier diskTier, long maxPinnedBytes) {
    this.maxPinnedBytes = maxPinnedBytes;
    this.diskTier = diskTier;
    diskTier.setTemporaryFiles(this);
  }

  synchronized Path createPath(Runnable discardAction) {
    Path path = diskTier.resolveTemporaryFile("chunk-" + lastFileNumber.incrementAndGet());
    discardActions.put(path, discardAction);
    return path;
  }

  @Override
  public long getUsedBytes() {
    return usedBytes.get();
  }

  @Override
  public void shrinkFiles(long maxBytes) {
    if (usedBytes.get() > maxBytes) {
      listDiscardActions().stream()
          .takeWhile(_ -> usedBytes.get() > maxBytes)
          .forEach(Runnable::run);
    }
  }

  private synchronized List<Runnable> listDiscardActions() {
    return List.copyOf(discardActions.values());
  }

  /** Returns whether a chunk may pin {@code byteCount} bytes of memory, and counts them if so. */
  boolean tryPinBytes(long byteCount) {
    if (pinnedBytes.addAndGet(byteCount) <= maxPinnedBytes) {
      return true;
    }
    unpinBytes(byteCount);
    return false;
  }

  void unpinBytes(long byteCount) {
    pinnedBytes.addAndGet(-byteCount);
  }

  /** Leaves a quarter of the free space, into which the tier grows until chunks are deleted. */
  boolean tryReserveBytes(long byteCount) {
    if (usedBytes.addAndGet(byteCount) <= diskTier.getFreeBytes() / 4 * 3) {
      return true;
    }
    usedBytes.addAndGet(-byteCount);
    return false;
  }

  boolean isHalfFull() {
    return usedBytes.get() > diskTier.getFreeBytes() / 2;
  }

  /** Returns whether the disk tier is about to need the space of the files. */
  boolean isOverLimit() {
    return usedBytes.get() > diskTier.getFreeBytes() / 8 * 7;
  }

  /** Deletes a file for which {@code byteCount} bytes are reserved. Blocks. */
  void deleteFile(Path path, long byteCount) {
    synchronized (this) {
      discardActions.remove(path);
    }
    try {
      Files.deleteIfExists(path);
    } catch (IOException failure) {
      LOGGER.warn("cannot delete a cache file: " + failure);
    }
    usedBytes.addAndGet(-byteCount);
  }
}
