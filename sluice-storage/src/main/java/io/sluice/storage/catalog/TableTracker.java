package io.sluice.storage.catalog;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryPool;
import io.sluice.storage.iceberg.IcebergDirectories;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.ObjectStore;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one table through refreshes, whichever format it has. A failure makes the table's scans
 * fail, and leaves other tables alone. Not thread-safe.
 */
final class TableTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableTracker.class);

  private final String location;
  private final ObjectStore store;
  private final TableAssembler assembler;
  private final FileReservation reservation;
  private final DirectoryTable directoryTable;
  private final IcebergTable icebergTable;
  private @Nullable TableSnapshot snapshot;

  TableTracker(
      String name,
      String location,
      String tenantColumn,
      FooterCache footers,
      MemoryPool pool,
      Clock clock) {
    this.location = location;
    this.store = footers.getStore();
    this.assembler = new TableAssembler(name, location, tenantColumn, footers);
    this.reservation = new FileReservation(location, pool);
    this.directoryTable = new DirectoryTable(location, assembler, reservation, footers, clock);
    this.icebergTable = new IcebergTable(assembler, reservation, footers);
  }

  /** Returns the snapshot of the table's directory, or null if that has no data files. */
  @Nullable TableSnapshot refreshDirectory(boolean isFirstListing) {
    return refreshSnapshot(() -> {
      String metadataLocation = IcebergDirectories.findMetadataLocation(store, location);
      if (metadataLocation != null) {
        return icebergTable.refreshSnapshot(metadataLocation);
      } else if (!store.listObjects(location + "/_delta_log").isEmpty()) {
        throw QueryException.createUnsupported("Delta Lake table \"" + location + "\"");
      }
      return directoryTable.refreshSnapshot(isFirstListing);
    });
  }

  void releaseMemory() {
    reservation.setFileCount(0);
  }

  boolean hasUndecidedFile() {
    return directoryTable.hasUndecidedFile();
  }

  @Nullable TableSnapshot refreshIceberg(String metadataLocation) {
    return refreshSnapshot(() -> icebergTable.refreshSnapshot(metadataLocation));
  }

  /** A read error may be temporary, so it keeps the previous snapshot, which is consistent. */
  private @Nullable TableSnapshot refreshSnapshot(Supplier<@Nullable TableSnapshot> reader) {
    try {
      snapshot = reader.get();
    } catch (QueryException failure) {
      LOGGER.warn("table refresh failed: " + failure.getMessage());
      if (snapshot == null || !DirectoryTable.isTransient(failure)) {
        snapshot =
            assembler.assembleFailedTable(
                snapshot == null ? List.of() : snapshot.getColumns(), failure);
      }
    }
    return snapshot;
  }
}
