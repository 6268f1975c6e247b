package io.sluice.storage.cache.erasure;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.cache.dictionary.DictionaryChain;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.dictionary.DictionarySets;
import io.sluice.storage.cache.dictionary.DictionarySets.DictionaryReference;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.fill.DiskFill;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordSelection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the values of deleted rows from the shared dictionaries. Thread-safe.
 *
 * <p>Every deletion is followed by a <em>pass</em> over all dictionaries. One with an entry that no
 * column uses is <em>sealed</em>: it takes no values and is neither written nor exported again. Its
 * columns move to the next generation, and it is erased. One that cannot be verified is erased
 * without that move. The pass ends by erasing every copy of entries that it has not verified.
 */
public final class DictionaryEraser {
  /** Groups are usually rewritten without their deleted files within this time. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** A new generation discards the partial results of its tenant. */
  private static final Duration MIN_PASS_INTERVAL = Duration.ofMinutes(5);

  /** A step is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 31;

  private static final Duration MAX_TOTAL_PAUSE = Duration.ofMinutes(15);

  /** The stored columns of this many dictionaries are found by one pass over the tier's index. */
  private static final int DICTIONARIES_PER_STEP = 64;

  /** 15 minutes of retries, for a fill or for memory. */
  private static final int MAX_RETRY_COUNT = 180;

  /** An hour, in which the loads that were running when a dictionary was sealed have ended. */
  private static final int MAX_RELEASE_RETRY_COUNT = 720;

  private static final Logger LOGGER = LoggerFactory.getLogger(DictionaryEraser.class);

  private final CachedTables tables;
  private final SegmentLoader loader;
  private final DiskFill diskFill;
  private final CacheResources resources;
  private final DictionarySets dictionarySets;

  /** Whether a deletion has followed the start of the last pass. */
  @GuardedBy("this")
  private boolean isRequested;

  /** Whether a pass is scheduled or running. */
  @GuardedBy("this")
  private boolean isPending;

  @GuardedBy("this")
  private long nextPassNanos;

  /** The sealed dictionaries that have left memory since {@link #derivedCache} was last told. */
  @GuardedBy("this")
  private Set<Long> releasedDomainIds = new HashSet<>();

  private volatile @Nullable DerivedCache derivedCache;

  public DictionaryEraser(
      CachedTables tables,
      SegmentLoader loader,
      DiskFill diskFill,
      CacheResources resources,
      DictionarySets dictionarySets) {
    this.tables = tables;
    this.loader = loader;
    this.diskFill = diskFill;
    this.resources = resources;
    this.dictionarySets = dictionarySets;
    this.nextPassNanos = resources.clock().getNanos();
  }

  /** Schedules a pass, because rows have left their table or this worker. */
  public synchronized void requestPass() {
    isRequested = true;
    if (!isPending) {
      isPending = true;
      resources
          .timer()
          .scheduleAction(
              Math.max(RETRY_DELAY.toNanos(), nextPassNanos - resources.clock().getNanos()),
              this::startPass);
    }
  }

  public void setDerivedCache(DerivedCache cache) {
    this.derivedCache = cache;
  }

  /** See {@link DerivedCache#removeParts}. Blocks. */
  public void removeDerivedValues(LongPredicate partIds) {
    if (derivedCache instanceof DerivedCache cache) {
      cache.removeParts(partIds);
    }
  }

  public boolean mayHaveDictionaries() {
    return resources.getDiskBytes() > 0 || dictionarySets.hasResidentDictionaries();
  }

  /**
   * Returns a test of whether a pinned dictionary among {@code references} is free of deleted
   * values. While a pass is pending, both block.
   */
  public Predicate<SharedDictionary> createExportFilter(List<DictionaryReference> references) {
    synchronized (this) {
      if (!isPending) {
        return dictionary -> !dictionary.isSealed();
      }
    }
    RecordSelection records = selectRecords(references);
    return dictionary ->
        !dictionary.isSealed()
            && tables.streamTables().noneMatch(CachedTable::hasObsoleteParts)
            && !new DictionaryUsers(tables, loader, dictionary).hasUnusedEntries(records);
  }

  private void startPass() {
    synchronized (this) {
      isRequested = false;
      nextPassNanos = resources.clock().getNanos() + MIN_PASS_INTERVAL.toNanos();
    }
    runOrRepeatPass(() -> new Pass(dictionarySets.listDictionaries()).runStep());
  }

  /** No failure may leave a pass pending, since none would start again. */
  private void runOrRepeatPass(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      LOGGER.error("a pass over the dictionaries has failed, and will be repeated", failure);
      requestPass();
      endPass();
    }
  }

  private synchronized void endPass() {
    isPending = false;
    if (isRequested) {
      requestPass();
    }
  }

  private @Nullable RecordSelection selectRecords(List<DictionaryReference> references) {
    Set<Integer> dictionaryIds =
        references.stream()
            .map(reference -> reference.dictionarySet().computeDictionaryId(reference.key()))
            .collect(Collectors.toSet());
    return resources.diskTier() instanceof DiskTier diskTier
        ? diskTier.selectRecords(tag -> dictionaryIds.contains(Math.abs(tag)))
        : null;
  }

  /**
   * A load or a merge that was running may still give a segment the sealed {@code dictionary}, and
   * queries derive values from it for as long as it is in memory.
   */
  private void releaseSealed(SharedDictionary dictionary, int retryCount) {
    dictionary.evictLease();
    if (dictionary.isEvicted() || retryCount >= MAX_RELEASE_RETRY_COUNT) {
      recordRelease(dictionary.getDomain().getId());
      return;
    }
    resources
        .timer()
        .scheduleAction(
            RETRY_DELAY.toNanos(),
            () -> {
              DictionaryUsers users = new DictionaryUsers(tables, loader, dictionary);
              try {
                users.replaceSegments();
              } catch (RuntimeException failure) {
                LOGGER.debug("evicting the segments of a sealed dictionary: " + failure);
                users.evictSegments();
              }
              releaseSealed(dictionary, retryCount + 1);
            });
  }

  private synchronized void recordRelease(long domainId) {
    if (releasedDomainIds.isEmpty()) {
      resources
          .timer()
          .scheduleAction(
              RETRY_DELAY.toNanos(), () -> removeDerivedDictionaries(takeReleasedIds()::contains));
    }
    releasedDomainIds.add(domainId);
  }

  private synchronized Set<Long> takeReleasedIds() {
    Set<Long> domainIds = releasedDomainIds;
    releasedDomainIds = new HashSet<>();
    return domainIds;
  }

  private void removeDerivedDictionaries(LongPredicate domainIds) {
    if (derivedCache instanceof DerivedCache cache) {
      cache.removeDictionaries(domainIds);
    }
  }

  /** Its steps run one after another. */
  private final class Pass {
    private final Deque<DictionaryReference> remaining;
    private final long maxPauseNanos;
    private final Set<Integer> sealedIds = new HashSet<>();
    private final Set<Long> verifiedDomainIds = new HashSet<>();
    private int retryCount;

    Pass(Collection<DictionaryReference> references) {
      this.remaining = new ArrayDeque<>(references);
      this.maxPauseNanos =
          MAX_TOTAL_PAUSE.toNanos() / (1 + references.size() / DICTIONARIES_PER_STEP);
    }

    void runStep() {
      if (remaining.isEmpty()) {
        if (resources.diskTier() instanceof DiskTier diskTier) {
          diskTier.deleteDictionaries(sealedIds::contains);
          diskTier.eraseForgottenDictionaryRecords();
        }
        removeDerivedDictionaries(domainId -> !verifiedDomainIds.contains(domainId));
        endPass();
        return;
      }
      long startNanos = resources.clock().getNanos();
      // A fill copies a dictionary before the columns that use it.
      boolean hasRun =
          (retryCount >= MAX_RETRY_COUNT || !diskFill.hasRunningBatch()) && tryCleanDictionaries();
      retryCount += hasRun ? 0 : 1;
      long pauseNanos =
          Math.min(maxPauseNanos, PAUSE_FACTOR * (resources.clock().getNanos() - startNanos));
      resources
          .timer()
          .scheduleAction(
              hasRun ? pauseNanos : RETRY_DELAY.toNanos(), () -> runOrRepeatPass(this::runStep));
    }

    /** Returns false if memory does not suffice now. */
    private boolean tryCleanDictionaries() {
      List<DictionaryReference> references =
          remaining.stream().limit(DICTIONARIES_PER_STEP).toList();
      RecordSelection records = selectRecords(references);
      for (DictionaryReference reference : references) {
        remaining.removeFirst();
        try {
          cleanDictionary(reference, records);
        } catch (RuntimeException failure) {
          if (!(failure instanceof QueryException error && LoadBudget.isRefusal(error))) {
            LOGGER.warn("erasing a dictionary that cannot be verified", failure);
          } else if (retryCount < MAX_RETRY_COUNT) {
            remaining.addLast(reference);
            return false;
          }
          discardDictionary(reference);
        }
      }
      return true;
    }

    /** Its stored columns are then loaded from their files again. */
    private void discardDictionary(DictionaryReference reference) {
      DictionarySet dictionarySet = reference.dictionarySet();
      dictionarySet.retireDictionary(reference.key());
      sealedIds.add(dictionarySet.computeDictionaryId(reference.key()));
      if (dictionarySet.tryPinDictionary(reference.key()) instanceof SharedDictionary resident) {
        resident.getChain().markSealed();
        resources.queue().release(resident.releaseAndEvict());
        releaseSealed(resident, 0);
      }
    }

    private void cleanDictionary(DictionaryReference reference, @Nullable RecordSelection records) {
      SharedDictionary dictionary;
      try (LoadBudget budget = new LoadBudget(resources.queue(), true, 1)) {
        dictionary = reference.dictionarySet().pinDictionary(reference.key(), budget);
      }
      try {
        DictionaryUsers users = new DictionaryUsers(tables, loader, dictionary);
        if (users.hasUnusedEntries(records)) {
          users.recodeColumns();
          sealedIds.add(reference.dictionarySet().computeDictionaryId(reference.key()));
        } else {
          verifiedDomainIds.add(dictionary.getDomain().getId());
          if (records != null && resources.diskTier() instanceof DiskTier diskTier) {
            DictionaryChain chain = dictionary.getChain();
            chain.removeDetachedRecords(records.readKeys(-chain.computeDictionaryId()), diskTier);
          }
        }
      } finally {
        resources.queue().release(dictionary.releaseAndEvict());
        if (dictionary.isSealed()) {
          releaseSealed(dictionary, 0);
        }
      }
    }
  }
}
