package io.sluice.storage.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.io.IoExecutor;
import io.sluice.runtime.io.Timer;
import io.sluice.storage.source.FooterCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The catalog in which each directory below a location is a table. Thread-safe. */
public final class DirectoryCatalog implements Catalog, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(DirectoryCatalog.class.getName());

  private final String location;
  private final String tenantColumn;
  private final FooterCache footers;
  private final Clock clock;

  @GuardedBy("this")
  private final Map<String, DirectoryTable> tables = new HashMap<>();

  private volatile CatalogSnapshot snapshot = new CatalogSnapshot(List.of());
  private volatile boolean isClosed;

  private DirectoryCatalog(String location, String tenantColumn, FooterCache footers, Clock clock) {
    this.location = location;
    this.tenantColumn = tenantColumn;
    this.footers = footers;
    this.clock = clock;
  }

  /** Lists {@code location} and reads all footers, blocking until the first snapshot is ready. */
  public static DirectoryCatalog openCatalog(
      String location, String tenantColumn, FooterCache footers, Clock clock) {
    DirectoryCatalog catalog = new DirectoryCatalog(location, tenantColumn, footers, clock);
    catalog.readTables(true);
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
  public void startRefreshing(Duration interval, Timer timer, IoExecutor executor) {
    Runnable refresh =
        () -> {
          try {
            refreshSnapshot();
          } catch (RuntimeException exception) {
            LOGGER.log(System.Logger.Level.WARNING, "catalog refresh failed: " + exception);
          } finally {
            startRefreshing(interval, timer, executor);
          }
        };
    if (!isClosed) {
      timer.scheduleAction(interval.toNanos(), () -> executor.execute(null, refresh));
    }
  }

  /** Stops refreshing. The last snapshot stays available. */
  @Override
  public void close() {
    isClosed = true;
  }

  private synchronized void readTables(boolean isFirstListing) {
    List<String> names = footers.getStore().listDirectories(location);
    tables.keySet().retainAll(Set.copyOf(names));
    List<TableSnapshot> current = new ArrayList<>();
    for (String name : names) {
      String tableLocation = location + "/" + name;
      DirectoryTable table =
          tables.computeIfAbsent(
              name, _ -> new DirectoryTable(name, tableLocation, tenantColumn, footers, clock));
      TableSnapshot tableSnapshot =
          table.refreshSnapshot(footers.getStore().listObjects(tableLocation), isFirstListing);
      if (tableSnapshot != null) {
        current.add(tableSnapshot);
      }
    }
    if (!Set.copyOf(current).equals(Set.copyOf(snapshot.listTables()))) {
      snapshot = new CatalogSnapshot(current);
    }
  }
}
