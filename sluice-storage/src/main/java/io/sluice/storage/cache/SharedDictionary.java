package io.sluice.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary domain in the cache. Each segment that uses it holds a pin, and it is evicted with
 * the last of them. Thread-safe.
 *
 * <p>On disk it is a chain of records, each with the entries that were added since the previous
 * one. A <em>checkpoint</em> is a hash of all entries up to the end of a record. A stored column
 * names one, and is valid only if the dictionary has it, so a lost or replaced record never changes
 * the meaning of a code.
 */
final class SharedDictionary extends CacheItem {
  private static final int OVERHEAD_BYTES = 640;

  /** A tenant's dictionary is replaced by that of the next generation when it is full. */
  record Key(SegmentKey segmentKey, int generation) {}

  private record Increment(long checkpoint, FlatVector entries) {}

  private final ColumnFamily family;
  private final Key key;
  private final DictionaryDomain domain;

  /** Held while entries are written. Loads, which take the monitor, never wait for it. */
  private final Object saveLock = new Object();

  /** Begins with that of the empty dictionary. Replaced under {@link #saveLock}. */
  private volatile long[] checkpoints;

  @GuardedBy("saveLock")
  private int savedCount;

  /** Whether a small group has been adopted since the last sweep. */
  @GuardedBy("this")
  private boolean isGrowing;

  /** The rows of the segments in memory that use the dictionary. */
  private final AtomicLong attachedRowCount = new AtomicLong();

  private SharedDictionary(ColumnFamily family, Key key, FlatVector entries, long[] checkpoints) {
    this.family = family;
    this.key = key;
    this.domain = new DictionaryDomain(entries);
    this.checkpoints = checkpoints;
    this.savedCount = entries.getRowCount();
  }

  /** Returns a pinned dictionary with the entries that {@code diskTier} has, if any. Blocks. */
  static SharedDictionary restoreDictionary(
      ColumnFamily family, Key key, @Nullable DiskTier diskTier, LoadBudget budget) {
    List<Increment> increments = new ArrayList<>();
    SharedDictionary restored;
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      for (Increment next = new Increment(0, family.getType().createVector()); next != null; ) {
        increments.add(next);
        scratch.reserve(2 * next.entries().getRetainedBytes());
        next =
            diskTier == null
                ? null
                : diskTier.readRecord(
                    createRecordKey(family, key, next.checkpoint()),
                    scratch,
                    input ->
                        new Increment(
                            input.getLong(), SegmentCodec.decodeVector(input, family.getType())));
      }
      restored =
          new SharedDictionary(
              family,
              key,
              FlatVector.concatenateVectors(increments.stream().map(Increment::entries).toList()),
              increments.stream().mapToLong(Increment::checkpoint).toArray());
    }
    budget.reserveForItem(OVERHEAD_BYTES + restored.domain.getRetainedBytes(), restored);
    return restored;
  }

  ColumnFamily getFamily() {
    return family;
  }

  Key getKey() {
    return key;
  }

  DictionaryDomain getDomain() {
    return domain;
  }

  long getAttachedRowCount() {
    return attachedRowCount.get();
  }

  void addAttachedRows(long rowCount) {
    attachedRowCount.addAndGet(rowCount);
  }

  /** Returns whether there are more entries than rows in memory that could use them. */
  boolean hasUnusedEntries() {
    return domain.getDictionary().getEntryCount() > attachedRowCount.get();
  }

  /**
   * Returns {@code column} with this dictionary's codes, or unchanged if it can take no more
   * entries.
   *
   * @param isSmallGroup whether more such columns will follow soon, and repay keeping the hash
   *     table
   */
  synchronized EncodedColumn adoptColumn(
      EncodedColumn column, int rowCount, boolean isSmallGroup, LoadBudget budget) {
    if (domain.getDictionary().getEntryCount() > DictionaryDomain.MAX_ENTRY_COUNT) {
      return column;
    }
    long previousBytes = domain.getRetainedBytes();
    try (ScopedBudget scratch = new ScopedBudget(budget)) {
      return domain.adoptColumn(column, rowCount, scratch);
    } finally {
      isGrowing |= isSmallGroup;
      if (!isGrowing) {
        domain.dropIndex();
      }
      budget.reserveForItem(domain.getRetainedBytes() - previousBytes, this);
    }
  }

  /** Frees the hash table unless it has been used since the last call, and returns if it has. */
  synchronized boolean sweepIndex(EvictionQueue queue) {
    if (isGrowing) {
      isGrowing = false;
      return true;
    }
    long previousBytes = domain.getRetainedBytes();
    domain.dropIndex();
    long freedBytes = previousBytes - domain.getRetainedBytes();
    addReservedBytes(-freedBytes);
    queue.release(freedBytes);
    return false;
  }

  /** Stores the entries that are not on disk yet, and returns the checkpoint of all. Blocks. */
  long saveEntries(DiskTier diskTier, MemoryBudget scratch) {
    synchronized (saveLock) {
      FlatVector entries = domain.getDictionary().getValues();
      long checkpoint = checkpoints[checkpoints.length - 1];
      int addedCount = entries.getRowCount() - savedCount;
      if (addedCount == 0) {
        return checkpoint;
      }
      scratch.reserve(2 * entries.getUsedBytes() * addedCount / entries.getRowCount());
      FlatVector added = family.getType().createVector();
      added.appendRange(entries, savedCount, addedCount);
      ByteBuffer content = SegmentCodec.allocateBuffer(added.getRetainedBytes());
      SegmentCodec.encodeVector(added, content.putLong(checkpoint));
      long nextCheckpoint =
          VectorHasher.computeFingerprint(
              content.array(), content.arrayOffset(), content.position());
      diskTier.writeRecord(
          createRecordKey(family, key, checkpoint), content.putLong(0, nextCheckpoint).flip());
      checkpoints =
          LongStream.concat(Arrays.stream(checkpoints), LongStream.of(nextCheckpoint)).toArray();
      savedCount += addedCount;
      return nextCheckpoint;
    }
  }

  boolean hasCheckpoint(long checkpoint) {
    return Arrays.stream(checkpoints).anyMatch(known -> known == checkpoint);
  }

  @Override
  long detachItem() {
    family.removeDictionary(this);
    return 0;
  }

  private static RecordKey createRecordKey(ColumnFamily family, Key key, long checkpoint) {
    return RecordKey.forDictionary(family.getId(), key.segmentKey(), key.generation(), checkpoint);
  }
}
