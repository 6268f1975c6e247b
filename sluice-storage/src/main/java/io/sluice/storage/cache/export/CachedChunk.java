package io.sluice.storage.cache.export;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.resource.CacheItem;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.segment.ChunkReader;
import io.sluice.storage.segment.DecodedChunk;
import io.sluice.storage.segment.DeleteRequest;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.ScopedBudget;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A decoded chunk, or deleted rows, that this worker keeps until the others have requested them.
 */
final class CachedChunk extends CacheItem {
  private static final Logger LOGGER = LoggerFactory.getLogger(CachedChunk.class);

  /** The owner of a slice may be loading many other groups first. */
  private static final Duration UNREAD_RETENTION_TIME = Duration.ofMinutes(10);

  /** Further columns become hot, and a load that has got no memory is repeated. */
  private static final Duration CONSUMED_RETENTION_TIME = Duration.ofMinutes(1);

  private final ReentrantLock lock = new ReentrantLock();
  private final long[] partIds;
  private final @Nullable ChunkSpool spool;
  private final Consumer<CachedChunk> onEviction;

  private volatile ChunkStore store;

  private volatile DecodedChunk decoded;

  @GuardedBy("lock")
  private long retainedBytes;

  private volatile byte @Nullable [] deleteReply;

  /** The memory that the spool counts for this chunk; 0 unless the chunk pins itself. */
  @GuardedBy("lock")
  private long pinnedBytes;

  private volatile boolean isObsolete;

  /** Creates an empty chunk of {@code parts}, which stays in memory if {@code spool} is null. */
  CachedChunk(List<FilePart> parts, @Nullable ChunkSpool spool, Consumer<CachedChunk> onEviction) {
    this.partIds = parts.stream().mapToLong(FilePart::id).toArray();
    this.onEviction = onEviction;
    this.spool = spool;
    this.store = new ChunkStore(spool, this::discardIdleBlocks);
    this.decoded = new DecodedChunk(store);
  }

  /** Returns an extract of this pinned chunk. The first request for a column decodes it. Blocks. */
  byte[] encodeExtract(ExtractRequest request, Supplier<ChunkReader> opener, LoadBudget budget) {
    lock.lock();
    try {
      try {
        return readExtract(request, opener, budget);
      } catch (UncheckedIOException failure) {
        LOGGER.debug("decoding a chunk again: " + failure);
        discardBlocks();
        return readExtract(request, opener, budget);
      }
    } finally {
      lock.unlock();
    }
  }

  boolean hasColumns(ExtractRequest request) {
    return decoded.hasColumns(request);
  }

  /** Returns the reply to {@code request}, which only the first call computes. Blocks. */
  byte[] encodeDeletes(DeleteRequest request, FooterCache footers, LoadBudget budget) {
    lock.lock();
    try {
      byte[] reply = deleteReply;
      if (reply == null) {
        reply = request.computeReply(footers);
        budget.reserveForItem(reply.length, this);
        deleteReply = reply;
      }
      return reply;
    } finally {
      lock.unlock();
    }
  }

  /** Stops waiting for requests if the chunk has rows of {@code obsoleteIds}. */
  void markObsolete(LongPredicate obsoleteIds) {
    if (Arrays.stream(partIds).anyMatch(obsoleteIds)) {
      isObsolete = true;
    }
  }

  /**
   * Evicts the chunk and deletes its file if {@code idleTime} suffices, and returns whether so.
   * Blocks.
   */
  boolean tryExpire(Duration idleTime, EvictionQueue queue) {
    // A chunk that is being read is not idle, and its read may wait long for the files.
    if (!lock.tryLock()) {
      return false;
    }
    try {
      if (idleTime.compareTo(getRetentionTime()) < 0) {
        return false;
      }
      setSpoolPin(false);
      boolean isEvicted = queue.evictItem(this);
      if (isEvicted) {
        store.deleteFile();
      }
      return isEvicted;
    } finally {
      lock.unlock();
    }
  }

  /** Deletes the file unless the chunk is being read. A later request decodes it again. */
  private void discardIdleBlocks() {
    if (!lock.isHeldByCurrentThread() && lock.tryLock()) {
      try {
        discardBlocks();
        setSpoolPin(false);
      } finally {
        lock.unlock();
      }
    }
  }

  @GuardedBy("lock")
  private Duration getRetentionTime() {
    if (isObsolete || spool == null || !store.isSpooled() || spool.isOverLimit()) {
      return Duration.ZERO;
    } else if (!decoded.isConsumed()) {
      return UNREAD_RETENTION_TIME;
    }
    return spool.isHalfFull() ? Duration.ZERO : CONSUMED_RETENTION_TIME;
  }

  @Override
  public long detachItem() {
    onEviction.accept(this);
    // The expiry timer still refers to the chunk.
    store.dropArrays();
    deleteReply = null;
    decoded = new DecodedChunk(store);
    return 0;
  }

  @GuardedBy("lock")
  private byte[] readExtract(
      ExtractRequest request, Supplier<ChunkReader> opener, LoadBudget budget) {
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      byte[] content = decoded.encodeExtract(request, opener, scratch);
      long addedBytes = Math.max(0, countRetainedBytes() - retainedBytes);
      budget.reserveForItem(addedBytes, this);
      retainedBytes += addedBytes;

      return content;
    } finally {
      store.closeFile();
      // After a failure, blocks that are not accounted for must not remain.
      if (store.getRetainedBytes() > retainedBytes) {
        discardBlocks();
      }
      setSpoolPin(store.isSpooled());
    }
  }

  /** Evicting a spooled chunk would free almost no memory, so it pins itself until it expires. */
  @GuardedBy("lock")
  private void setSpoolPin(boolean isRequested) {
    if (spool == null) {
      return;
    }
    boolean wasPinned = pinnedBytes > 0;
    spool.unpinBytes(pinnedBytes);
    pinnedBytes = isRequested && spool.tryPinBytes(retainedBytes) ? retainedBytes : 0;
    if (pinnedBytes > 0 && !wasPinned) {
      addPin();
    } else if (pinnedBytes == 0 && wasPinned) {
      releasePin();
    }
  }

  @GuardedBy("lock")
  private long countRetainedBytes() {
    return (long) Long.BYTES * partIds.length
        + store.getRetainedBytes()
        + decoded.getRetainedBytes();
  }

  @GuardedBy("lock")
  private void discardBlocks() {
    store.deleteFile();
    store = new ChunkStore(null, () -> {});
    decoded = new DecodedChunk(store);
  }
}
