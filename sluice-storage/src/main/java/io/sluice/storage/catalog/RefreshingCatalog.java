package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.runtime.memory.PinnedMemory;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.StatisticsContradiction;
import io.sluice.storage.source.TableDefects;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.RoutingObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog of the data locations. Each list of tables and each table are refreshed by tasks of
 * their own, so one that is slow or failing delays no other. Thread-safe.
 *
 * <p>A periodic check starts the refreshes that are due and expires old states. A gap between two
 * checks shows that the process was paused.
 */
public final class RefreshingCatalog implements Catalog, AutoCloseable {
  static final Duration PAUSE_THRESHOLD = Duration.ofSeconds(1);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The first snapshot leaves this share of pinned memory, from which a node takes its plan cache.
   */
  private static final int STARTUP_MEMORY_DIVISOR = 8;

  /** After this time in which no read has ended, a node starts without the remaining tables. */
  private static final int MAX_STALLED_START_SECONDS = 15;

  private static final int START_LOG_INTERVAL_SECONDS = 5;
  private static final int MAX_LOGGED_NAME_COUNT = 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(RefreshingCatalog.class);

  /** By the prefix of their tables' names: a schema and a dot, or nothing for the default one. */
  private final Map<String, NamespaceLister> listers = new HashMap<>();

  private final String tenantColumn;
  private volatile PhysicalDesign design;
  private final FooterCache footers;
  private final ReservationGroup reservations = new ReservationGroup();
  private final VerificationScheduler verifications = new VerificationScheduler();
  private final TableQuota quota;
  private final MemoryPool pool;
  private final Clock clock;
  private final Map<String, TableTracker> trackers = new ConcurrentHashMap<>();
  private final Set<String> ignoredNames = ConcurrentHashMap.newKeySet();

  /** The keys of {@link #listers} with a table that {@link #quota} has refused. */
  private final Set<String> incompletePrefixes = ConcurrentHashMap.newKeySet();

  private volatile CatalogSnapshot snapshot = new CatalogSnapshot(List.of());

  private final Object publicationLock = new Object();
  private final AtomicLong changeCount = new AtomicLong();

  @GuardedBy("publicationLock")
  private long publishedChangeCount;

  /** Null unless periodic refreshes are on. */
  private volatile @Nullable RefreshSchedule schedule;

  private volatile long lastCheckNanos;

  /** The total duration of the pauses before {@link #lastCheckNanos}. */
  @GuardedBy("this")
  private long pausedNanos;

  /** The refresh after the last pause. It is set before {@link #lastCheckNanos} advances. */
  private volatile CompletableFuture<CatalogSnapshot> recovery =
      CompletableFuture.completedFuture(snapshot);

  private RefreshingCatalog(
      Map<String, String> locations,
      RoutingObjectStore store,
      boolean guessesIcebergVersion,
      String tenantColumn,
      PhysicalDesign design,
      FooterCache footers,
      MemoryPool pool,
      Clock clock) {
    locations.forEach((prefix, location) ->
        listers.put(
            prefix,
            new NamespaceLister(
                () ->
                    location.startsWith(RestCatalogClient.SCHEME_PREFIX)
                        ? new RestNamespace(prefix, new RestCatalogClient(location, prefix, store))
                        : new DirectoryNamespace(store, location, guessesIcebergVersion),
                (namespace, names) -> updateTrackers(prefix, namespace, names),
                this::publishSnapshot,
                clock,
                this::getPausedNanos)));
    this.tenantColumn = tenantColumn;
    this.design = design;
    this.footers = footers;
    this.pool = pool;
    this.quota = new TableQuota(pool);
    this.clock = clock;
  }

  /**
   * Lists {@code locations}, whose keys are the prefixes of their tables' names, and reads all
   * footers, blocking until the first snapshot is ready. In it, the scans of a table whose reads
   * have stalled fail, and so does each name in a further schema whose location is unreachable.
   */
  public static RefreshingCatalog openCatalog(
      Map<String, String> locations,
      RoutingObjectStore store,
      boolean guessesIcebergVersion,
      String tenantColumn,
      PhysicalDesign design,
      FooterCache footers,
      MemoryPool pool,
      Clock clock) {
    RefreshingCatalog catalog =
        new RefreshingCatalog(
            locations, store, guessesIcebergVersion, tenantColumn, design, footers, pool, clock);
    PinnedMemory startupMemory = new PinnedMemory(pool);
    startupMemory.tryResize(startupMemory.getLimitBytes() / STARTUP_MEMORY_DIVISOR);
    try {
      long startNanos = clock.getNanos();
      catalog.awaitListings(locations.keySet());
      Set<String> stalledNames = catalog.refreshUntilStalled(Set.of());
      if (clock.getNanos() - startNanos > PAUSE_THRESHOLD.toNanos()) {
        // The listings have aged while the footers were read.
        catalog.awaitListings(
            locations.keySet().stream()
                .filter(prefix -> requireNonNull(catalog.listers.get(prefix)).findError() == null)
                .toList());
        catalog.refreshUntilStalled(stalledNames);
      }
    } finally {
      startupMemory.tryResize(0);
    }
    return catalog;
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public boolean isFresh() {
    return !isCheckOverdue() && recovery.isDone();
  }

  @Override
  public CompletableFuture<CatalogSnapshot> refreshTables(Collection<String> tableNames) {
    detectPause();
    return limitWait(CompletableFuture.allOf(recovery, requestRefreshes(tableNames)));
  }

  @Override
  public CompletableFuture<?> refreshChangedTable(String tableName) {
    return trackers.containsKey(tableName)
        ? refreshTables(List.of(tableName))
        : limitWait(requestListings().thenCompose(_ -> requestRefreshes(List.of(tableName))));
  }

  @Override
  public void distrustWriter(StatisticsContradiction contradiction) {
    trackers.values().forEach(tracker -> tracker.distrustWriter(contradiction));
  }

  @Override
  public void trustDecodedParts(LongPredicate partIds) {
    verifications.trustDecodedParts(partIds);
  }

  @Override
  public void pinDesign(PhysicalDesign pins) {
    PhysicalDesign pinned = design.withDefaults(pins);
    if (!pinned.equals(design)) {
      design = pinned;
      publishSnapshot();
    }
  }

  @Override
  public void removeParts(LongPredicate partIds) {
    footers.removeParts(partIds);
  }

  @Override
  public void addReaderOrigin(String origin) {
    footers.getStore().addReaderOrigin(origin);
  }

  @Override
  public Map<String, TableStatus> getTableStatuses() {
    Map<String, TableStatus> statuses = new HashMap<>();
    trackers.forEach((name, tracker) -> statuses.put(name, tracker.getStatus()));
    listers.forEach(
        (prefix, lister) -> statuses.computeIfAbsent(prefix + "*", _ -> lister.findErrorStatus()));
    return statuses;
  }

  /** Refreshes all tables. Blocks, and fails if they cannot be listed. */
  public void refreshSnapshot() {
    awaitRefresh(requestListings().thenCompose(_ -> requestRefreshes(trackers.keySet())));
  }

  private static void awaitRefresh(CompletableFuture<?> refresh) {
    try {
      refresh.join();
    } catch (CompletionException failure) {
      throw QueryException.wrapFailure(requireNonNull(failure.getCause()));
    }
  }

  /**
   * Lists the tables of {@code prefixes} for the start. That fails if the default schema cannot be
   * listed, or if another location refuses the listing.
   */
  private void awaitListings(Collection<String> prefixes) {
    List<CompletableFuture<?>> listings = new ArrayList<>();
    for (String prefix : prefixes) {
      NamespaceLister lister = requireNonNull(listers.get(prefix));
      listings.add(
          prefix.isEmpty()
              ? lister.getTask().requestRun()
              : lister.requestOptionalRun(Duration.ofSeconds(MAX_STALLED_START_SECONDS)));
    }
    listings.forEach(RefreshingCatalog::awaitRefresh);
    publishSnapshot();
  }

  /** Refreshes all tables but {@code skippedNames}, and returns those that stall meanwhile. */
  private Set<String> refreshUntilStalled(Set<String> skippedNames) {
    Map<String, CompletableFuture<?>> pending = new TreeMap<>();
    trackers.forEach((name, tracker) -> {
      if (!skippedNames.contains(name)) {
        pending.put(name, tracker.getTask().requestRun());
      }
    });
    CompletableFuture<?> end =
        CompletableFuture.allOf(pending.values().toArray(CompletableFuture<?>[]::new));
    long progress = -1;
    for (int stalledSeconds = 0, elapsedSeconds = 1;
        stalledSeconds < MAX_STALLED_START_SECONDS;
        elapsedSeconds++) {
      awaitRefresh(end.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS));
      pending.values().removeIf(CompletableFuture::isDone);
      if (pending.isEmpty()) {
        return Set.of();
      } else if (elapsedSeconds % START_LOG_INTERVAL_SECONDS == 0) {
        LOGGER.info(
            "the start waits for the files of table_count={}, such as {}",
            pending.size(),
            pending.keySet().stream().limit(MAX_LOGGED_NAME_COUNT).toList());
      }
      long previousProgress = progress;
      progress = CatalogReads.getEndedCount() + footers.getStore().getReadBytes() - pending.size();
      stalledSeconds = progress == previousProgress ? stalledSeconds + 1 : 0;
    }
    for (String name : pending.keySet()) {
      LOGGER.warn("the start no longer waits for the refresh of table={}", name);
      requireNonNull(trackers.get(name)).failUnlistedState();
    }
    publishSnapshot();
    return pending.keySet();
  }

  /** Refreshes each table periodically, until closed. */
  public void startRefreshing(RefreshSchedule refreshSchedule, Timer timer) {
    lastCheckNanos = clock.getNanos();
    schedule = refreshSchedule;
    verifications.startBackgroundReads(
        () -> trackers.values().stream().map(TableTracker::getVerifier).toList());
    checkTables(timer);
  }

  /** Stops refreshing. The last snapshot stays available. */
  @Override
  public void close() {
    schedule = null;
    verifications.stopBackgroundReads();
    listers.values().forEach(NamespaceLister::close);
  }

  private void checkTables(Timer timer) {
    RefreshSchedule current = schedule;
    if (current != null) {
      timer.scheduleAction(
          Math.min(CHECK_INTERVAL.toNanos(), current.interval().toNanos()),
          () -> checkTables(timer));
      detectPause();
      listers.values().forEach(lister -> lister.getTask().startIfDue(current.interval()));
      for (TableTracker tracker : trackers.values()) {
        tracker.getTask().startIfDue(current.interval());
      }
      if (recovery.isDone()) {
        expireStates();
      }
    }
  }

  private boolean isCheckOverdue() {
    return schedule != null && clock.getNanos() - lastCheckNanos > PAUSE_THRESHOLD.toNanos();
  }

  /** Returns the total duration of all pauses, including one that no check has detected yet. */
  private synchronized long getPausedNanos() {
    return pausedNanos + (isCheckOverdue() ? clock.getNanos() - lastCheckNanos : 0);
  }

  private synchronized void detectPause() {
    long nowNanos = clock.getNanos();
    if (isCheckOverdue()) {
      pausedNanos += nowNanos - lastCheckNanos;
      Set<String> knownNames = Set.copyOf(trackers.keySet());
      recovery =
          limitWait(
              CompletableFuture.allOf(
                  requestRefreshes(knownNames),
                  requestListings()
                      .thenCompose(_ ->
                          requestRefreshes(
                              trackers.keySet().stream()
                                  .filter(name -> !knownNames.contains(name))
                                  .toList()))));
    }
    lastCheckNanos = nowNanos;
  }

  /** Lists the schemas whose tables are known. The others keep their periodic attempts. */
  private CompletableFuture<?> requestListings() {
    return CompletableFuture.allOf(
        listers.values().stream()
            .filter(lister -> lister.findError() == null)
            .map(lister -> lister.getTask().requestRun())
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> requestRefreshes(Collection<String> tableNames) {
    return CompletableFuture.allOf(
        tableNames.stream()
            .map(trackers::get)
            .filter(Objects::nonNull)
            .map(tracker -> tracker.getTask().requestRun())
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<CatalogSnapshot> limitWait(CompletableFuture<?> refreshes) {
    return refreshes
        .orTimeout(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .handle((_, _) -> {
          expireStates();
          return snapshot;
        });
  }

  private void expireStates() {
    RefreshSchedule current = schedule;
    if (current != null) {
      synchronized (publicationLock) {
        boolean hasChange = false;
        for (NamespaceLister lister : listers.values()) {
          hasChange |= lister.expireListing(current.getMaxAge());
        }
        for (TableTracker tracker : trackers.values()) {
          hasChange |= tracker.expireState(current.getMaxAge());
        }
        if (hasChange) {
          publishSnapshot();
        }
      }
    }
  }

  /** Returns the key in {@link #listers} to which {@code tableName} belongs. */
  private String findPrefix(String tableName) {
    String prefix = tableName.substring(0, tableName.indexOf('.') + 1);
    return listers.containsKey(prefix) ? prefix : "";
  }

  private static String getSchemaName(String prefix) {
    return prefix.substring(0, Math.max(0, prefix.length() - 1));
  }

  private void updateTrackers(String prefix, TableNamespace namespace, Set<String> localNames) {
    Set<String> names = localNames.stream().map(prefix::concat).collect(Collectors.toSet());
    NamespaceLister lister = requireNonNull(listers.get(prefix));
    boolean mayHaveQueries =
        (!prefix.isEmpty() && lister.findError() != null) || lister.findExpiryError() != null;
    List<String> removedNames =
        trackers.keySet().stream()
            .filter(name -> findPrefix(name).equals(prefix) && !names.contains(name))
            .toList();
    for (String name : removedNames) {
      requireNonNull(trackers.remove(name)).stopTracking();
      quota.removeTable();
    }
    int refusedCount = 0;
    for (String name : names.stream().filter(key -> !trackers.containsKey(key)).sorted().toList()) {
      if (!findPrefix(name).equals(prefix)) {
        if (ignoredNames.add(name)) {
          LOGGER.warn("table={} of --data is ignored, because its name starts with a schema", name);
        }
      } else if (refusedCount > 0 || !quota.tryAddTable()) {
        refusedCount++;
      } else {
        TableTracker tracker =
            createTracker(
                name, namespace, name.substring(prefix.length()), lister.getLastSuccess());
        if (mayHaveQueries || incompletePrefixes.contains(prefix)) {
          // The schema's error ends before the table's first refresh does.
          tracker.failUnlistedState();
        }
        trackers.put(name, tracker);
      }
    }
    boolean hasCompletenessChange =
        refusedCount > 0 ? incompletePrefixes.add(prefix) : incompletePrefixes.remove(prefix);
    if (hasCompletenessChange && refusedCount > 0) {
      LOGGER.warn("no memory for table_count={} further tables at this --memory", refusedCount);
    }
    if (hasCompletenessChange || !removedNames.isEmpty()) {
      publishSnapshot();
    }
  }

  private TableTracker createTracker(
      String name, TableNamespace namespace, String localName, RefreshTiming previousListing) {
    String location = namespace.getTableLocation(localName);
    FileReservation reservation = new FileReservation(location, pool, reservations);
    TimeColumnSelector timeColumn = new TimeColumnSelector(() -> design.timeColumns().get(name));
    TableAssembler assembler =
        new TableAssembler(name, location, tenantColumn, timeColumn, footers);
    TableContext context =
        new TableContext(
            location,
            tenantColumn,
            timeColumn,
            footers,
            clock,
            reservation,
            new TableStateBuilder(location, assembler, reservation, footers, clock, verifications));
    return new TableTracker(
        name,
        context,
        () -> namespace.createReader(localName, context),
        this::publishSnapshot,
        this::getPausedNanos,
        previousListing);
  }

  /** Returns once the snapshot has the caller's change. Callers that wait together share one. */
  private void publishSnapshot() {
    long changeNumber = changeCount.incrementAndGet();
    synchronized (publicationLock) {
      if (publishedChangeCount < changeNumber) {
        long includedCount = changeCount.get();
        snapshot = buildSnapshot();
        publishedChangeCount = includedCount;
      }
    }
  }

  private CatalogSnapshot buildSnapshot() {
    // A lister has created its trackers once its error ends, so the errors are read first.
    Map<String, String> listingErrors = new HashMap<>();
    Map<String, String> expiryErrors = new HashMap<>();
    listers.forEach((prefix, lister) -> {
      if (!prefix.isEmpty() && lister.findError() instanceof String error) {
        listingErrors.put(getSchemaName(prefix), error);
      } else if (lister.findExpiryError() instanceof String error) {
        expiryErrors.put(getSchemaName(prefix), error);
      }
    });
    Set<String> incompleteSchemas =
        incompletePrefixes.stream()
            .map(RefreshingCatalog::getSchemaName)
            .collect(Collectors.toSet());
    List<TableSnapshot> tables = new ArrayList<>();
    Map<String, TableDefects> defectsByTable = new HashMap<>();
    Map<String, SkipWarning> warningsByTable = new HashMap<>();
    trackers.forEach((name, tracker) -> {
      TableState state = tracker.getState();
      if (state.snapshot() != null) {
        tables.add(state.snapshot());
        defectsByTable.put(name, state.defects());
      }
      if (state.warning() != null) {
        warningsByTable.put(name, state.warning());
      }
    });
    return new CatalogSnapshot(
        tables,
        defectsByTable,
        warningsByTable,
        design.shardKeys(),
        listingErrors,
        expiryErrors,
        incompleteSchemas);
  }
}
