package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.Timer;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.iceberg.RestCatalogClient;
import io.sluice.storage.source.FooterCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog of a data location: each directory below it is a table, or each table of an Iceberg
 * REST namespace. Thread-safe.
 */
public final class RefreshingCatalog implements Catalog, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefreshingCatalog.class);

  /** The longest time for which the first snapshot waits to see a file without a trailer change. */
  private static final Duration OBSERVATION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(100);

  private final String location;
  private final String tenantColumn;
  private final FooterCache footers;
  private final MemoryPool pool;
  private final Clock clock;
  private final @Nullable RestCatalogClient restClient;

  @GuardedBy("this")
  private final Map<String, TableTracker> trackers = new HashMap<>();

  private volatile CatalogSnapshot snapshot = new CatalogSnapshot(List.of());
  private volatile boolean isClosed;

  private RefreshingCatalog(
      String location, String tenantColumn, FooterCache footers, MemoryPool pool, Clock clock) {
    this.location = location;
    this.tenantColumn = tenantColumn;
    this.footers = footers;
    this.pool = pool;
    this.clock = clock;
    this.restClient =
        location.startsWith(RestCatalogClient.SCHEME_PREFIX)
            ? new RestCatalogClient(location, footers.getStore())
            : null;
  }

  /** Lists {@code location} and reads all footers, blocking until the first snapshot is ready. */
  public static RefreshingCatalog openCatalog(
      String location, String tenantColumn, FooterCache footers, MemoryPool pool, Clock clock) {
    RefreshingCatalog catalog = new RefreshingCatalog(location, tenantColumn, footers, pool, clock);
    catalog.readTables(true);
    catalog.observeUndecidedFiles();
    return catalog;
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  /** Lists the files again and publishes a new snapshot if any have changed. Blocks. */
  public void refreshSnapshot() {
    readTables(false);
  }

  /** Refreshes on {@code executor} until closed, pausing {@code interval} between refreshes. */
  public void startRefreshing(Duration interval, Timer timer, Executor executor) {
    Runnable refresh =
        () -> {
          try {
            refreshSnapshot();
          } catch (RuntimeException exception) {
            LOGGER.warn("catalog refresh failed: " + exception);
          } finally {
            startRefreshing(interval, timer, executor);
          }
        };
    if (!isClosed) {
      timer.scheduleAction(interval.toNanos(), () -> executor.execute(refresh));
    }
  }

  /** Stops refreshing. The last snapshot stays available. */
  @Override
  public void close() {
    isClosed = true;
    if (restClient != null) {
      restClient.close();
    }
  }

  /**
   * A truncated file and one that is being written have the same bytes, and at start-up there is no
   * earlier listing to tell them apart. Only a file that is being written changes.
   */
  private void observeUndecidedFiles() {
    long deadlineNanos = System.nanoTime() + OBSERVATION_TIMEOUT.toNanos();
    while (hasUndecidedFile() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(OBSERVATION_INTERVAL.toNanos());
      refreshSnapshot();
    }
  }

  private synchronized boolean hasUndecidedFile() {
    return trackers.values().stream().anyMatch(TableTracker::hasUndecidedFile);
  }

  private synchronized void readTables(boolean isFirstListing) {
    Map<String, String> metadataLocations =
        restClient == null ? Map.of() : restClient.listMetadataLocations();
    Set<String> names =
        restClient == null
            ? Set.copyOf(footers.getStore().listDirectories(location))
            : metadataLocations.keySet();
    for (String name : List.copyOf(trackers.keySet())) {
      if (!names.contains(name)) {
        Objects.requireNonNull(trackers.remove(name)).releaseMemory();
      }
    }
    Set<TableSnapshot> tables = new HashSet<>();
    for (String name : names) {
      String tableLocation = restClient == null ? location + "/" + name : name;
      TableTracker tracker =
          trackers.computeIfAbsent(
              name, _ -> new TableTracker(name, tableLocation, tenantColumn, footers, pool, clock));
      String metadataLocation = metadataLocations.get(name);
      TableSnapshot table =
          metadataLocation == null
              ? tracker.refreshDirectory(isFirstListing)
              : tracker.refreshIceberg(metadataLocation);
      if (table != null) {
        tables.add(table);
      }
    }
    if (!tables.equals(Set.copyOf(snapshot.listTables()))) {
      snapshot = new CatalogSnapshot(List.copyOf(tables));
    }
  }
}
