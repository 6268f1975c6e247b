package io.sluice.storage.catalog;

import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.SyntheticFooters;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Adds to some tables the table {@code facts}, whose files have statistics but no rows. */
public final class SyntheticCatalog implements Catalog {
  private final List<TableSnapshot> otherTables;
  private final TableLayout layout = TableLayout.createLayout(SyntheticFooters.COLUMNS, 0);
  private final TableDefinition table =
      TableDefinition.defineFileTable(new FileBinder(layout, SyntheticFooters.LOCATION, List.of()));
  private final ManifestPacker packer =
      new ManifestPacker(table, SyntheticFooters::indexParts, 16, CatalogLimits.DEFAULT);
  private CatalogSnapshot snapshot;
  private int fileCount;

  public SyntheticCatalog(List<TableSnapshot> otherTables, int fileCount) {
    this.otherTables = otherTables;
    addFiles(fileCount);
  }

  @Override
  public CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  public int getFileCount() {
    return fileCount;
  }

  public long countManifests() {
    return snapshot.findTable("facts").streamManifests().count();
  }

  /** Publishes a snapshot with {@code count} further files. */
  public void addFiles(int count) {
    List<CatalogFile> files =
        IntStream.range(fileCount, fileCount + count)
            .mapToObj(SyntheticCatalog::createFile)
            .toList();
    fileCount += count;
    List<TableSnapshot> tables = new ArrayList<>(otherTables);
    tables.add(
        new TableSnapshot(
            "facts",
            table.getLocationId(),
            layout,
            0,
            packer.appendFiles(files, _ -> {}),
            new ManifestTree(layout, CatalogLimits.DEFAULT),
            new TimeColumnSelector(() -> null),
            null));
    snapshot = new CatalogSnapshot(tables);
  }

  /** Three files in 20 fill a manifest, and four of the others share one. */
  private static CatalogFile createFile(int number) {
    int[] rowCounts = {number % 20 < 3 ? 15_900_000 : 3_900_000};
    return new CatalogFile(
        StoredObject.createImmutable(SyntheticFooters.LOCATION + "/" + number, 160 << 20),
        number,
        FileOverlay.NONE,
        Map.of(),
        Set.of(),
        rowCounts[0],
        256,
        128,
        rowCounts,
        rowCounts);
  }
}
