package io.sluice.storage.cache.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.resource.CacheItem;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.DictionaryEvent;
import io.sluice.storage.segment.DomainIds;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.Translation;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary domain in the cache. Each segment or {@link DictionaryLease} that uses it holds a
 * pin, and it is evicted with the last of them. Thread-safe.
 */
public final class SharedDictionary extends CacheItem {
  private static final int OVERHEAD_BYTES = 768;

  /** Scans build a hash table of all entries only below this share of the pool. */
  private static final double INDEX_MEMORY_LIMIT = 0.5;

  /**
   * A restored byte costs this many times one of a column, which is read in part and into pooled
   * memory.
   */
  private static final double RESTORE_COST_FACTOR = 2;

  /** A tenant's dictionary is replaced by the next generation when it is full or sealed. */
  public record Key(SegmentKey segmentKey, int generation) {}

  /** Whether a {@link DictionaryLease} holds the dictionary. */
  public final AtomicBoolean isLeased = new AtomicBoolean();

  /** The latest lease, which may have been evicted. */
  private volatile @Nullable DictionaryLease lease;

  private final DictionarySet dictionarySet;
  private final Key key;
  private final DictionaryDomain domain;
  private final DictionaryChain chain;
  private final DictionaryPins pins;

  /** Whether an adoption has kept the hash table since the last sweep. */
  @GuardedBy("this")
  private boolean isGrowing;

  @GuardedBy("this")
  private int indexRetainCount;

  /** The rows of the segments in memory that use the dictionary. */
  private final AtomicLong attachedRowCount = new AtomicLong();

  private SharedDictionary(
      DictionarySet dictionarySet, Key key, FlatVector entries, DictionaryChain chain) {
    this.dictionarySet = dictionarySet;
    this.key = key;
    this.pins = new DictionaryPins(this, dictionarySet.getResources().queue());
    this.domain =
        new DictionaryDomain(
            entries,
            pins,
            DomainIds.takeId(hashUse() ^ chain.findLastCheckpoint(entries.getRowCount())));
    this.chain = chain;
  }

  /** Returns a pinned dictionary with the entries that {@code diskTier} has, if any. Blocks. */
  static SharedDictionary restoreDictionary(
      DictionarySet dictionarySet, Key key, @Nullable DiskTier diskTier, LoadBudget budget) {
    DictionaryChain chain = new DictionaryChain(dictionarySet, key);
    SharedDictionary restored;
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      restored =
          new SharedDictionary(dictionarySet, key, chain.restoreEntries(diskTier, scratch), chain);
    }
    DictionaryEvent.RESTORED_BYTES.addCount(restored.domain.getRetainedBytes());
    budget.reserveForItem(OVERHEAD_BYTES + restored.domain.getRetainedBytes(), restored);
    return restored;
  }

  public DictionarySet getDictionarySet() {
    return dictionarySet;
  }

  public Key getKey() {
    return key;
  }

  public DictionaryDomain getDomain() {
    return domain;
  }

  public DictionaryChain getChain() {
    return chain;
  }

  public long getAttachedRowCount() {
    return attachedRowCount.get();
  }

  public void addAttachedRows(long rowCount) {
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
   * @param keepsIndex whether more such columns will follow soon, and repay keeping the hash table
   */
  public synchronized EncodedColumn adoptColumn(
      EncodedColumn column, int rowCount, boolean keepsIndex, LoadBudget budget) {
    if (domain.getDictionary().getEntryCount() > DictionaryDomain.MAX_ENTRY_COUNT) {
      return column;
    }
    boolean buildsIndex = keepsIndex || indexRetainCount > 0;
    return extendDomain(
        keepsIndex, budget, scratch -> domain.adoptColumn(column, rowCount, buildsIndex, scratch));
  }

  /** Adds the values of {@code sources}, and returns their codes. */
  public List<Translation> translateRows(List<Translation.Source> sources, LoadBudget budget) {
    boolean mayBuildIndex =
        dictionarySet.getResources().queue().getUsedShare(getReservedBytes()) < INDEX_MEMORY_LIMIT;
    return extendDomain(
        true,
        budget,
        scratch -> Translation.translateRows(sources, domain, mayBuildIndex, scratch));
  }

  /** Runs {@code action} with scratch memory, and reserves the growth of the domain. */
  private synchronized <T> T extendDomain(
      boolean keepsIndex, LoadBudget budget, Function<MemoryBudget, T> action) {
    Dictionary previousVersion = domain.getDictionary();
    long previousBytes = domain.getRetainedBytes();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      return action.apply(scratch);
    } finally {
      isGrowing |= keepsIndex;
      if (!isGrowing && indexRetainCount == 0) {
        domain.dropIndex();
      }
      budget.reserveForItem(domain.getRetainedBytes() - previousBytes, this);
      pins.reserveReplacedArrays(previousVersion, budget);
    }
  }

  /** Frees the hash table unless it has been used since the last call, and returns if it has. */
  synchronized boolean sweepIndex(EvictionQueue queue) {
    if (isGrowing) {
      isGrowing = false;
      return true;
    }
    dropUnusedIndex(queue);
    return false;
  }

  /** Keeps the hash table of the pinned dictionary until {@link #releaseIndex}. */
  public synchronized void retainIndex() {
    indexRetainCount++;
  }

  public synchronized void releaseIndex(EvictionQueue queue) {
    indexRetainCount--;
    dropUnusedIndex(queue);
  }

  @GuardedBy("this")
  private void dropUnusedIndex(EvictionQueue queue) {
    if (!isGrowing && indexRetainCount == 0) {
      long previousBytes = domain.getRetainedBytes();
      domain.dropIndex();
      long freedBytes = previousBytes - domain.getRetainedBytes();
      addReservedBytes(-freedBytes);
      queue.release(freedBytes);
    }
  }

  /** Records that a selective scan needs the pinned dictionary for a column from the disk tier. */
  public void recordMiss() {
    CacheResources resources = dictionarySet.getResources();
    resources.queue().getSketch().recordUse(hashUse(), resources.clock().getNanos());
    if (!isLeased.get()
        && resources.queue().hasEvictedProtected()
        && resources.queue().admitsValue(estimateValue())
        && isLeased.compareAndSet(false, true)) {
      lease = DictionaryLease.offerDictionary(this, resources.queue());
    }
  }

  public void evictLease() {
    if (lease instanceof DictionaryLease latest) {
      dictionarySet.getResources().queue().evictItem(latest);
    }
  }

  /** Returns whether the dictionary may have deleted values; see {@code DictionaryEraser}. */
  public boolean isSealed() {
    return chain.isSealed();
  }

  /** Releases a pin, and returns the bytes to release if it was the last. */
  public long releaseAndEvict() {
    releasePin();
    return Math.max(0, tryEvict());
  }

  @Override
  public double estimateValue() {
    return dictionarySet.getResources().queue().getSketch().estimateFrequency(hashUse())
        * RESTORE_COST_FACTOR
        * estimateMissCost(getReservedBytes());
  }

  @Override
  public long detachItem() {
    long checkpoint = chain.findLastCheckpoint(domain.getDictionary().getEntryCount());
    if (checkpoint != 0) {
      DomainIds.retireId(hashUse() ^ checkpoint, domain.getId());
    }
    dictionarySet.removeDictionary(this);
    return 0;
  }

  private long hashUse() {
    return VectorHasher.hashWords(dictionarySet.getId(), key.hashCode());
  }
}
