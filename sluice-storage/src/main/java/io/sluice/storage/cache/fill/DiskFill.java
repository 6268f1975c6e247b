package io.sluice.storage.cache.fill;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.CachedTables;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.group.RetainedDictionaries;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.load.SegmentLoader;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.BackgroundQueue.LoadPriority;
import io.sluice.storage.cache.resource.CacheResources;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.CopyPendingException;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TenantBuckets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a worker's units of the target manifests in its disk tier. Thread-safe.
 *
 * <p>Each target has a set of pending buckets for each {@link FillStage}. A <em>runner</em> is a
 * chain of background steps that takes one {@link FillBatch} after another from the first pending
 * stage. With peers, a batch has a few buckets of many manifests, so each dictionary is built once,
 * and units become complete one by one, from the largest. A worker without peers decodes the files
 * in their own order, so its batch has all buckets of one manifest.
 */
public final class DiskFill {
  /** The dictionaries of all running batches take at most one part in this many of the pool. */
  private static final int DICTIONARY_CAPACITY_DIVISOR = 3;

  /** A batch gets as many rows as it has memory for, if each adds this much to dictionaries. */
  private static final int DICTIONARY_BYTES_PER_ROW = 24;

  /** Chunks stay spooled until all their buckets are stored, so a batch spans only this much. */
  private static final int DISK_BYTES_PER_SPOOLED_BYTE = 2;

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  /** Peers may have been busy or unreachable. The delay doubles with each retry of a target. */
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(10);

  private static final int MAX_RETRY_COUNT = 8;

  /** The estimate visits all targets, so with more than this many, several starts share one. */
  private static final int ESTIMATED_TARGETS_PER_START = 16;

  private static final class Target {
    volatile Manifest manifest;
    volatile BitSet hotColumns = new BitSet();
    volatile long rowCount;

    /** By stage, the buckets that no batch has taken, and those that one is storing. */
    final BitSet[] pendingBuckets = createBucketSets();

    final BitSet[] runningBuckets = createBucketSets();

    /** By stage, the buckets that their last batch has given up on. */
    final BitSet[] omittedBuckets = createBucketSets();

    /** The retries of the omitted buckets since the latest pass began. */
    int retryCount;

    boolean isRetryScheduled;

    Target(Manifest manifest) {
      this.manifest = manifest;
    }

    BitSet listUnstoredBuckets(FillStage stage) {
      BitSet buckets = (BitSet) pendingBuckets[stage.ordinal()].clone();
      buckets.or(runningBuckets[stage.ordinal()]);
      return buckets;
    }

    /**
     * Returns a new set of {@code buckets}, and those that any of {@code stages} has yet to store.
     */
    BitSet addUnstoredBuckets(BitSet buckets, Predicate<FillStage> stages) {
      BitSet union = (BitSet) buckets.clone();
      Stream.of(FillStage.values())
          .filter(stages)
          .forEach(stage -> union.or(listUnstoredBuckets(stage)));
      return union;
    }

    BitSet listColumnIndexes(FillStage stage) {
      BitSet indexes = (BitSet) hotColumns.clone();
      if (!stage.isHot()) {
        indexes.flip(0, manifest.table().getLayout().columns().size());
      }
      return indexes;
    }

    private static BitSet[] createBucketSets() {
      return Stream.generate(BitSet::new).limit(FillStage.values().length).toArray(BitSet[]::new);
    }
  }

  /** The targets that the next batches of {@code stage} span. */
  private record Window(FillStage stage, List<Target> targets) {}

  private final CachedTables tables;
  private final SegmentLoader loader;
  private final CacheResources resources;
  private final BackgroundQueue steps;
  private final Ownership ownership;
  private final LongAdder copiedBytes = new LongAdder();

  /** By manifest key. */
  @GuardedBy("this")
  private final Map<Long, Target> targets = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Map<LoadPriority, Integer> runnerCounts = new EnumMap<>(LoadPriority.class);

  @GuardedBy("this")
  private int estimateCredit;

  public DiskFill(
      CachedTables tables,
      SegmentLoader loader,
      CacheResources resources,
      BackgroundQueue steps,
      Ownership ownership) {
    this.tables = tables;
    this.loader = loader;
    this.resources = resources;
    this.steps = steps;
    this.ownership = ownership;
  }

  /** Returns whether the hot columns of all {@code buckets} of a manifest have yet to be stored. */
  public synchronized boolean isStoring(Manifest manifest, BitSet buckets) {
    BitSet remaining = (BitSet) buckets.clone();
    if (targets.get(manifest.selectShard(null).key()) instanceof Target target) {
      remaining.andNot(target.listUnstoredBuckets(FillStage.FIRST_HOT));
      remaining.andNot(target.listUnstoredBuckets(FillStage.SECOND_HOT));
    }
    return remaining.isEmpty();
  }

  public synchronized boolean hasHotColumns(Manifest manifest, List<CachedColumn> columns) {
    return targets.get(manifest.selectShard(null).key()) instanceof Target target
        && columns.stream().allMatch(column -> target.hotColumns.get(column.getIndex()));
  }

  /** Returns the bytes of the records and dictionaries that other workers have sent. */
  public long getCopiedBytes() {
    return copiedBytes.sum();
  }

  /** Returns the buckets for which {@code stage} has yet to end in any target. */
  public synchronized BitSet listUnstoredBuckets(FillStage stage) {
    BitSet buckets = new BitSet();
    targets.values().forEach(target -> buckets.or(target.listUnstoredBuckets(stage)));
    return buckets;
  }

  public synchronized boolean hasRunningBatch() {
    return targets.values().stream()
        .flatMap(target -> Arrays.stream(target.runningBuckets))
        .anyMatch(buckets -> !buckets.isEmpty());
  }

  /** Sets the version of a target that batches store from now on. */
  synchronized void updateTarget(Manifest manifest, BitSet hotColumns, long rowCount) {
    if (resources.diskTier() != null) {
      Target target = targets.computeIfAbsent(manifest.key(), _ -> new Target(manifest));
      target.manifest = manifest;
      target.hotColumns = (BitSet) hotColumns.clone();
      target.rowCount = rowCount;
    }
  }

  synchronized void removeTarget(long manifestKey) {
    targets.remove(manifestKey);
  }

  /**
   * Starts storing what the disk tier lacks of the owned units of a target, in {@code newBuckets}
   * and in those that either stage of the same columns has yet to store.
   */
  void startFill(long manifestKey, BitSet newBuckets) {
    synchronized (this) {
      estimateCredit += ESTIMATED_TARGETS_PER_START;
      if (estimateCredit >= targets.size()) {
        estimateCredit = 0;
        // The hot columns alone would not show that loads into memory last, since they are few at
        // first.
        steps.setPrefersMemory(
            !targets.isEmpty()
                && estimateOwnedBytes(FillStage.FIRST_HOT)
                        + estimateOwnedBytes(FillStage.FIRST_COLD)
                    <= resources.queue().getCapacityBytes());
      }
      if (targets.get(manifestKey) instanceof Target target
          && !target.hotColumns.isEmpty()
          && resources.hasFreeDiskSpace()) {
        target.retryCount = 0;
        BitSet hotBuckets = target.addUnstoredBuckets(newBuckets, FillStage::isHot);
        BitSet coldBuckets = target.addUnstoredBuckets(newBuckets, stage -> !stage.isHot());
        for (FillStage stage : FillStage.values()) {
          BitSet pending = ownership.listUnitBuckets(target.manifest.table(), stage.isStandby());
          pending.and(stage.isHot() ? hotBuckets : coldBuckets);
          target.pendingBuckets[stage.ordinal()] = pending;
        }
      }
    }
    startRunners();
  }

  /**
   * Returns the share, from 0 to 1, of the work on all targets that is neither pending nor has
   * failed.
   */
  synchronized double computeFillShare() {
    double missingRowCount = 0;
    double rowCount = 1;
    for (Target target : targets.values()) {
      for (FillStage stage : FillStage.values()) {
        double weight = (double) target.rowCount * target.listColumnIndexes(stage).cardinality();
        BitSet buckets = ownership.listUnitBuckets(target.manifest.table(), stage.isStandby());
        rowCount += weight * buckets.cardinality();
        BitSet missingBuckets = target.listUnstoredBuckets(stage);
        missingBuckets.or(target.omittedBuckets[stage.ordinal()]);
        buckets.and(missingBuckets);
        missingRowCount += weight * buckets.cardinality();
      }
    }
    return 1 - missingRowCount / rowCount;
  }

  /** Returns whether the hot columns of the units whose queries the worker gets exceed its pool. */
  synchronized boolean exceedsMemory() {
    return estimateOwnedBytes(FillStage.FIRST_HOT) > resources.queue().getCapacityBytes();
  }

  @GuardedBy("this")
  private long estimateOwnedBytes(FillStage stage) {
    long byteCount = 0;
    for (Target target : targets.values()) {
      byteCount +=
          estimateBytes(target, stage)
              * ownership.listUnitBuckets(target.manifest.table(), false).cardinality();
    }
    return byteCount / TenantBuckets.COUNT;
  }

  private int getRunnerLimit() {
    return steps.getIoExecutor().getThreadCount();
  }

  private long getMaxDictionaryBytes() {
    return resources.queue().getCapacityBytes() / DICTIONARY_CAPACITY_DIVISOR / getRunnerLimit();
  }

  private void startRunners() {
    LoadPriority priority;
    int addedCount;
    synchronized (this) {
      FillStage stage = findPendingStage();
      if (stage == null) {
        return;
      }
      priority = stage.getPriority();
      addedCount = getRunnerLimit() - runnerCounts.getOrDefault(priority, 0);
      runnerCounts.put(priority, getRunnerLimit());
    }
    for (int index = 0; index < addedCount; index++) {
      var _ = steps.submitLast(priority, new Runner(priority));
    }
  }

  @GuardedBy("this")
  private @Nullable FillStage findPendingStage() {
    for (FillStage stage : FillStage.values()) {
      if (streamPendingTargets(stage).findAny().isPresent()) {
        return stage;
      }
    }
    return null;
  }

  @GuardedBy("this")
  private Stream<Target> streamPendingTargets(FillStage stage) {
    return targets.values().stream()
        .filter(target -> !target.pendingBuckets[stage.ordinal()].isEmpty());
  }

  /** Returns null unless the first pending stage that fits on disk has {@code priority}. */
  private synchronized @Nullable Window findWindow(LoadPriority priority) {
    DiskTier diskTier = requireNonNull(resources.diskTier());
    FillStage stage;
    while ((stage = findPendingStage()) != null
        && !diskTier.hasFreeSpace(stage.isHot() ? 0 : estimateColdBytes())) {
      for (Target target : targets.values()) {
        Arrays.stream(target.pendingBuckets).skip(stage.ordinal()).forEach(BitSet::clear);
      }
    }
    if (stage == null || stage.getPriority() != priority) {
      return null;
    }
    int peerCount = loader.getPeerCount();
    long remainingBytes =
        peerCount > 1 ? diskTier.getCapacityBytes() / DISK_BYTES_PER_SPOOLED_BYTE * peerCount : 0;
    List<Target> selected = new ArrayList<>();
    for (Target target : streamPendingTargets(stage).toList()) {
      remainingBytes -= estimateBytes(target, stage);
      if (selected.isEmpty() || remainingBytes >= 0) {
        selected.add(target);
      }
    }
    return new Window(stage, selected);
  }

  @GuardedBy("this")
  private long estimateColdBytes() {
    long byteCount = 0;
    for (Target target : targets.values()) {
      for (FillStage stage : List.of(FillStage.FIRST_COLD, FillStage.SECOND_COLD)) {
        byteCount +=
            estimateBytes(target, stage) * target.pendingBuckets[stage.ordinal()].cardinality();
      }
    }
    return byteCount / TenantBuckets.COUNT;
  }

  /** Estimates the size of a stage's columns in all buckets of {@code target}. */
  private long estimateBytes(Target target, FillStage stage) {
    CachedTable table = tables.getTable(target.manifest.table());
    return target.rowCount
        * (CachedColumn.estimateRowBytes(table.listColumns(target.listColumnIndexes(stage))) - 1);
  }

  /** Returns an item for each shard of {@code target} with owned rows in {@code buckets}. */
  private synchronized List<FillBatch.Item> listItems(
      Target target, FillStage stage, BitSet buckets) {
    List<FillBatch.Item> items = new ArrayList<>();
    BitSet columnIndexes = target.listColumnIndexes(stage);
    if (targets.get(target.manifest.key()) == target && !columnIndexes.isEmpty()) {
      for (Manifest shard : tables.listActiveShards(target.manifest)) {
        BitSet owned = ownership.listBuckets(shard.table(), stage.isStandby());
        owned.and(buckets);
        if (!owned.isEmpty()) {
          items.add(
              new FillBatch.Item(
                  tables.getTable(shard.table()), shard, owned, columnIndexes, stage.isHot()));
        }
      }
    }
    return items;
  }

  private void retryOmissions(Target target) {
    synchronized (this) {
      target.isRetryScheduled = false;
      for (FillStage stage : FillStage.values()) {
        target.pendingBuckets[stage.ordinal()].or(target.omittedBuckets[stage.ordinal()]);
      }
    }
    startRunners();
  }

  private synchronized BitSet listPendingBuckets(Target target, FillStage stage) {
    return (BitSet) target.pendingBuckets[stage.ordinal()].clone();
  }

  /** Returns the pending rows of each bucket. Blocks while it reads missing directories. */
  private long[] countPendingRows(Window window, RecordImporter importer) {
    long[] rowCounts = new long[TenantBuckets.COUNT];
    for (Target target : window.targets()) {
      for (FillBatch.Item item :
          listItems(target, window.stage(), listPendingBuckets(target, window.stage()))) {
        try {
          for (FileGroup group : item.listStoredGroups()) {
            importer.importDirectories(group, item.buckets());
            loader.loadDirectories(group, item.buckets(), LoadCause.OVERFLOW);
            group
                .listEntries(item.buckets())
                .forEach(entry -> rowCounts[entry.key().getBucket()] += entry.rowCount());
          }
        } catch (RuntimeException _) {
          // The batch meets the same failure, and skips the item.
        }
      }
    }
    return rowCounts;
  }

  /** Takes the largest pending buckets. Large tenants have the most queries, and the slowest. */
  private synchronized BitSet takeBuckets(Window window, long[] rowCounts) {
    int stageIndex = window.stage().ordinal();
    BitSet pending = new BitSet();
    window.targets().forEach(target -> pending.or(target.pendingBuckets[stageIndex]));
    window.targets().forEach(target -> pending.andNot(target.runningBuckets[stageIndex]));
    BitSet buckets = new BitSet();
    long remainingRowCount = getMaxDictionaryBytes() / DICTIONARY_BYTES_PER_ROW;
    for (int bucket :
        pending.stream()
            .boxed()
            .sorted(Comparator.comparingLong(each -> -rowCounts[each]))
            .toList()) {
      remainingRowCount -= rowCounts[bucket];
      buckets.set(bucket, buckets.isEmpty() || remainingRowCount >= 0);
    }
    for (Target target : window.targets()) {
      target.pendingBuckets[stageIndex].andNot(buckets);
      target.runningBuckets[stageIndex].or(buckets);
      target.omittedBuckets[stageIndex].andNot(buckets);
    }
    return buckets;
  }

  /**
   * Orders large tables first, since they show which columns of the others are join keys. Within a
   * table, old manifests come first, so that dictionary codes ascend with time.
   */
  private static List<Target> orderTargets(List<Target> newestFirst) {
    Map<Long, List<Target>> targetsByTable =
        newestFirst.reversed().stream()
            .collect(
                Collectors.groupingBy(
                    target -> target.manifest.table().getId(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return targetsByTable.values().stream()
        .map(list -> Map.entry(-list.stream().mapToLong(target -> target.rowCount).sum(), list))
        .sorted(Map.Entry.comparingByKey())
        .flatMap(entry -> entry.getValue().stream())
        .toList();
  }

  private final class Runner implements BackgroundQueue.Action {
    private final LoadPriority priority;
    private final Deque<FillBatch.Item> items = new ArrayDeque<>();

    // The running batch, and its targets after the current one.
    private @Nullable FillBatch batch;
    private FillStage stage = FillStage.FIRST_HOT;
    private BitSet buckets = new BitSet();
    private @Nullable Target currentTarget;
    private final Deque<Target> remainingTargets = new ArrayDeque<>();

    Runner(LoadPriority priority) {
      this.priority = priority;
    }

    @Override
    public CompletableFuture<Void> runStep() {
      try {
        advanceBatch();
      } catch (CopyPendingException pending) {
        throw pending;
      } catch (RuntimeException | Error failure) {
        // The runner keeps its count, and so must go on. Only its running batch is given up.
        var _ = steps.submitLater(priority, RESTART_DELAY, new Runner(priority));
        abandonBatch();
        throw failure;
      }
      return BackgroundQueue.DONE;
    }

    private void abandonBatch() {
      if (currentTarget != null) {
        completeTarget(currentTarget);
      }
      remainingTargets.forEach(this::completeTarget);
      if (batch != null) {
        batch.releaseMemory();
      }
    }

    private void advanceBatch() {
      if (batch == null) {
        startBatch();
      } else if (runNextLoad(batch) instanceof Duration delay) {
        var _ =
            delay.isZero()
                ? steps.submitLast(priority, this)
                : steps.submitLater(priority, delay, this);
      } else {
        batch.releaseMemory();
        endRunner();
        startRunners();
      }
    }

    /**
     * A batch waits for an earlier stage of another worker, whose batches may wait for one of this
     * worker. It therefore keeps its runner only while no earlier stage is pending here.
     */
    private @Nullable Duration runNextLoad(FillBatch runningBatch) {
      try {
        return runningBatch.runNextLoad();
      } catch (CopyPendingException pending) {
        synchronized (DiskFill.this) {
          if (!(findPendingStage() instanceof FillStage first && first.compareTo(stage) < 0)) {
            throw pending;
          }
          remainingTargets.add(requireNonNull(currentTarget));
          for (Target target : remainingTargets) {
            completeTarget(target);
            target.pendingBuckets[stage.ordinal()].or(buckets);
          }
        }
        return null;
      }
    }

    private void startBatch() {
      Window window = findWindow(priority);
      if (window == null) {
        endRunner();
        startRunners();
        return;
      }
      stage = window.stage();
      RecordImporter importer = new RecordImporter(loader, resources, stage, copiedBytes);
      long[] rowCounts =
          loader.getPeerCount() > 1
              ? countPendingRows(window, importer)
              : new long[TenantBuckets.COUNT];
      synchronized (DiskFill.this) {
        buckets = takeBuckets(window, rowCounts);
        if (buckets.isEmpty() && window.equals(findWindow(priority))) {
          // Other batches are storing all pending buckets, and start new runners when they end.
          endRunner();
          return;
        }
      }
      remainingTargets.addAll(orderTargets(window.targets()));
      batch =
          new FillBatch(
              loader,
              new RetainedDictionaries(
                  resources.queue(), resources.timer(), getMaxDictionaryBytes()),
              importer,
              this::pollItem,
              this::recordOmission);
      var _ = steps.submitLast(priority, this);
    }

    private FillBatch.@Nullable Item pollItem() {
      while (items.isEmpty()) {
        if (currentTarget != null) {
          completeTarget(currentTarget);
        }
        currentTarget = remainingTargets.poll();
        if (currentTarget == null) {
          return null;
        } else if (resources.hasFreeDiskSpace()) {
          items.addAll(listItems(currentTarget, stage, buckets));
        }
      }
      return items.remove();
    }

    private void recordOmission(FillBatch.Item item) {
      synchronized (DiskFill.this) {
        Target target = requireNonNull(currentTarget);
        target.omittedBuckets[stage.ordinal()].or(item.buckets());
        if (!target.isRetryScheduled && target.retryCount < MAX_RETRY_COUNT) {
          target.isRetryScheduled = true;
          resources
              .timer()
              .scheduleAction(
                  FIRST_RETRY_DELAY.toNanos() << target.retryCount++, () -> retryOmissions(target));
        }
      }
    }

    private void completeTarget(Target target) {
      synchronized (DiskFill.this) {
        target.runningBuckets[stage.ordinal()].andNot(buckets);
      }
    }

    private void endRunner() {
      synchronized (DiskFill.this) {
        runnerCounts.merge(priority, -1, Integer::sum);
      }
    }
  }
}
