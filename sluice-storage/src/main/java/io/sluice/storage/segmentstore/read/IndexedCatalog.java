package io.sluice.storage.segmentstore.read;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.catalog.Catalog;
import io.sluice.storage.catalog.CatalogSnapshot;
import io.sluice.storage.catalog.IndexCoverage;
import io.sluice.storage.catalog.IndexLag;
import io.sluice.storage.catalog.IndexedSnapshot;
import io.sluice.storage.catalog.PhysicalDesign;
import io.sluice.storage.catalog.Split;
import io.sluice.storage.catalog.TableSnapshot;
import io.sluice.storage.catalog.TableStatus;
import io.sluice.storage.segmentstore.generation.StoreGeneration;
import io.sluice.storage.segmentstore.generation.StoreRoot;
import io.sluice.storage.segmentstore.log.Versioned;
import io.sluice.storage.segmentstore.manifest.PartitionMap;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.StatisticsContradiction;
import io.sluice.storage.store.CatalogReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog whose splits read the segment store. It follows each table's log in the background, so
 * a query reads no log. Any version of a log gives the same rows, and without one the splits list
 * all files. Thread-safe.
 */
public final class IndexedCatalog implements Catalog, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexedCatalog.class);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A log that has exactly the parts of its table is read only in one of so many polls. */
  static final int POLLS_PER_IDLE_READ = 40;

  private static final int CONCURRENT_LOG_READS = 16;

  /** A tenant's unindexed rows get a further worker for each so many. */
  private static final int ROWS_PER_FILE_SPLIT = 1 << 20;

  private final Catalog source;
  private final StoreRoot root;
  private final Map<String, TableFollower> followersByTable = new ConcurrentHashMap<>();
  private volatile Map<Value, Integer> rangeCounts = Map.of();
  private volatile boolean isClosed;
  private volatile Consumer<List<Announcement>> announcer = _ -> {};
  private long pollCount;
  private boolean isFailing;

  public IndexedCatalog(Catalog source, StoreRoot root) {
    this.source = source;
    this.root = root;
    Collection<TableFollower> followers = followersByTable.values();
    source.trustDecodedParts(
        partId -> followers.stream().anyMatch(follower -> follower.containsPart(partId)));
  }

  /**
   * Makes the follower pass new versions to {@code blockingAnnouncer} before any split names them.
   */
  public void setAnnouncer(Consumer<List<Announcement>> blockingAnnouncer) {
    announcer = blockingAnnouncer;
  }

  /** Reads all logs, which blocks, and then keeps reading them on {@code executor}. */
  public void startFollowing(Timer timer, Executor executor) {
    try {
      followLogs();
      isFailing = false;
    } catch (QueryException failure) {
      if (!isFailing) {
        LOGGER.warn("Queries read new rows from their files: {}", failure.getMessage());
      }
      isFailing = true;
    } finally {
      if (!isClosed) {
        timer.scheduleAction(
            POLL_INTERVAL.toNanos(), () -> executor.execute(() -> startFollowing(timer, executor)));
      }
    }
  }

  /** Reads the logs that may have changed. Blocks; one thread at a time may call it. */
  public void followLogs() {
    StoreGeneration generation = root.findCurrent();
    if (generation == null) {
      return;
    }

    CatalogSnapshot snapshot = source.getSnapshot();
    boolean readsAll = pollCount++ % POLLS_PER_IDLE_READ == 0;
    Map<String, TableFollower> followers = new LinkedHashMap<>();
    for (TableSnapshot table : snapshot.listTables()) {
      if (table.getRowCount() > 0 && table.getFailure() == null) {
        int keyColumnIndex = snapshot.getShardKeyIndex(table.getName());
        TableFollower follower = followersByTable.get(table.getName());
        if (follower == null || !follower.isFor(generation, table, keyColumnIndex)) {
          follower = new TableFollower(generation, table, keyColumnIndex);
        }
        follower.followSnapshot(table);
        followers.put(table.getName(), follower);
      }
    }
    followersByTable.keySet().retainAll(followers.keySet());
    followersByTable.putAll(followers);

    List<TableFollower> due =
        followers.values().stream().filter(follower -> readsAll || !follower.isComplete()).toList();
    if (!due.isEmpty()) {
      due.stream()
          .gather(CatalogReads.mapReads(CONCURRENT_LOG_READS, TableFollower::readLog))
          .forEach(_ -> {});
      // The map that is read afterwards has the partitions of all the logs' sections.
      Versioned<PartitionMap> map = generation.getMapLog().readLatest();
      List<Announcement> commits =
          due.stream().flatMap(follower -> Stream.ofNullable(follower.findCommit())).toList();
      if (!commits.isEmpty()) {
        announcer.accept(commits);
      }
      due.forEach(follower -> follower.followLog(map));
      rangeCounts =
          map.state().listSeparateTenants().stream()
              .collect(Collectors.toUnmodifiableMap(tenant -> tenant, map.state()::getRangeCount));
    }
  }

  @Override
  public List<Split> selectSplits(
      CatalogSnapshot snapshot,
      String tableName,
      List<Column> columns,
      List<ColumnConstraint> constraints) {
    TableSnapshot table = requireNonNull(snapshot.findTable(tableName), tableName);
    IndexCoverage coverage =
        table.getRowCount() > 0
                && followersByTable.get(tableName) instanceof TableFollower follower
                && follower.isFor(root.findCurrent(), table, snapshot.getShardKeyIndex(tableName))
            ? follower.findCoverage(table, columns)
            : null;
    return spreadFiles(snapshot.selectSplits(tableName, columns, constraints, coverage));
  }

  /**
   * Divides the splits that read only files by manifest, instead of by bucket or key range. Each of
   * those would decode the same row groups.
   */
  private static List<Split> spreadFiles(List<Split> splits) {
    List<Split> spread = new ArrayList<>(splits.size());
    List<Manifest> bucketManifests = List.of();
    long bucketRowCount = 0;
    for (Split split : splits) {
      if (split.indexed() != null || split.bucket() == Split.ALL_BUCKETS) {
        spread.add(split);
      } else if (split.tenant() != null) {
        Split whole =
            new Split(
                split.manifests(),
                split.tenant(),
                Split.ALL_BUCKETS,
                split.estimatedRowCount(),
                split.placementKey());
        long partCount =
            Math.clamp(
                split.estimatedRowCount() / ROWS_PER_FILE_SPLIT, 1, split.manifests().size());
        spread.addAll(
            partCount == 1
                ? List.of(whole)
                : whole.divideByManifest(Integer.highestOneBit((int) partCount)));
      } else {
        bucketManifests = split.manifests();
        bucketRowCount += split.estimatedRowCount();
      }
    }

    for (Manifest manifest : bucketManifests) {
      spread.add(
          new Split(
              List.of(manifest),
              null,
              Split.ALL_BUCKETS,
              Math.ceilDiv(bucketRowCount, bucketManifests.size()),
              manifest.key()));
    }
    return spread;
  }

  @Override
  public Map<Value, Integer> findRangeCounts() {
    return rangeCounts;
  }

  /** The garbage collector finds missing objects, but only readers find changed ones. */
  @Override
  public void reportStoreError(IndexedSnapshot snapshot, QueryException error) {
    if (StoreErrors.isCorruption(error)) {
      root.getGeneration(snapshot.getLog().generationId()).reportCorruption(error.getMessage());
    }
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    return source.getSnapshot();
  }

  @Override
  public boolean isFresh() {
    return source.isFresh();
  }

  @Override
  public CompletableFuture<CatalogSnapshot> refreshTables(Collection<String> tableNames) {
    return source.refreshTables(tableNames);
  }

  @Override
  public CompletableFuture<?> refreshChangedTable(String tableName) {
    return source.refreshChangedTable(tableName);
  }

  @Override
  public void addReaderOrigin(String origin) {
    source.addReaderOrigin(origin);
  }

  @Override
  public void distrustWriter(StatisticsContradiction contradiction) {
    source.distrustWriter(contradiction);
  }

  @Override
  public void pinDesign(PhysicalDesign pins) {
    source.pinDesign(pins);
  }

  @Override
  public void removeParts(LongPredicate partIds) {
    source.removeParts(partIds);
  }

  @Override
  public Map<String, TableStatus> getTableStatuses() {
    return source.getTableStatuses();
  }

  @Override
  public Map<String, IndexLag> measureIndexLags() {
    Map<String, IndexLag> lags = new LinkedHashMap<>();
    for (TableSnapshot table : source.getSnapshot().listTables()) {
      lags.put(
          table.getName(),
          followersByTable.get(table.getName()) instanceof TableFollower follower
                  && follower.measureLag() instanceof IndexLag lag
              ? lag
              : new IndexLag(table.getRowCount(), 0));
    }
    return lags;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
