package io.sluice.storage.catalog;

import io.sluice.storage.iceberg.IcebergSnapshot;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Tracks one Iceberg table. Footers are read only for files that are new. Not thread-safe. */
final class IcebergTable {
  private final FooterCache footers;
  private final TableAssembler assembler;
  private final FileReservation reservation;
  private Map<StoredObject, CatalogFile> knownFiles = Map.of();
  private @Nullable String metadataLocation;
  private @Nullable TableSnapshot snapshot;

  IcebergTable(TableAssembler assembler, FileReservation reservation, FooterCache footers) {
    this.assembler = assembler;
    this.reservation = reservation;
    this.footers = footers;
  }

  /** Returns the snapshot that the file at {@code currentLocation} describes. Blocks. */
  TableSnapshot refreshSnapshot(String currentLocation) {
    if (snapshot == null || !currentLocation.equals(metadataLocation)) {
      IcebergSnapshot table = IcebergSnapshot.readSnapshot(footers.getStore(), currentLocation);
      reservation.setFileCount(table.getFiles().size());
      List<CatalogFile> files =
          table.getFiles().entrySet().stream()
              .gather(
                  Gatherers.mapConcurrent(
                      DirectoryTable.CONCURRENT_FOOTER_READS,
                      file -> findOrReadFile(file.getKey()).withOverlay(file.getValue())))
              .toList();
      knownFiles = files.stream().collect(Collectors.toMap(CatalogFile::object, file -> file));
      snapshot = assembler.assembleTable(table.getColumns(), table.getIdentities(), files);
      metadataLocation = currentLocation;
    }
    return snapshot;
  }

  private CatalogFile findOrReadFile(StoredObject object) {
    CatalogFile known = knownFiles.get(object);
    return known != null
        ? known
        : CatalogFile.summarizeFooter(object, footers.getFooter(object), List.of());
  }
}
