package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.source.FieldIdentity;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.FooterCache;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.ObjectStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the snapshots of one table from its files, reusing the manifests that have not changed.
 */
final class TableAssembler {
  /** A smaller table is one segment: filtering it costs less than a segment for each bucket. */
  private static final int MIN_CLUSTERED_ROW_COUNT = 8192;

  /** Local footers have no latency to hide, and parsing them occupies other tables' threads. */
  private static final int CONCURRENT_REMOTE_MANIFEST_READS = 32;

  private final String name;
  private final String location;
  private final String tenantColumn;
  private final TimeColumnSelector timeColumn;
  private final FooterCache footers;
  private @Nullable ManifestPacker packer;

  TableAssembler(
      String name,
      String location,
      String tenantColumn,
      TimeColumnSelector timeColumn,
      FooterCache footers) {
    this.timeColumn = timeColumn;
    this.name = name;
    this.location = location;
    this.tenantColumn = tenantColumn;
    this.footers = footers;
  }

  /** Chooses the layout of a table with {@code rowCount} rows. */
  FileBinder createBinder(
      List<Column> columns,
      List<FieldIdentity> identities,
      List<Long> untrustedWriters,
      long rowCount) {
    int tenantColumnIndex = TableLayout.findTenantColumn(columns, tenantColumn);
    boolean isClustered =
        tenantColumnIndex >= 0
            && columns.get(tenantColumnIndex).type().hasBitwiseEquality()
            && rowCount >= MIN_CLUSTERED_ROW_COUNT;
    TableLayout layout =
        timeColumn.selectLayout(
            TableLayout.createLayout(columns, isClustered ? tenantColumnIndex : -1));
    return new FileBinder(layout, location, identities, untrustedWriters);
  }

  /** Builds the snapshot of {@code files}, which are sorted by location. Blocks. */
  TableSnapshot assembleTable(
      FileBinder binder,
      List<CatalogFile> files,
      List<CatalogFile> upcomingFiles,
      FileReservation reservation) {
    TableDefinition table = TableDefinition.defineFileTable(binder);
    if (packer == null || !packer.tryChangeTable(table)) {
      packer = createPacker(table);
    }
    return createSnapshot(
        binder,
        packer.packFiles(files, count -> reserveSummaries(binder, count, reservation)),
        createPacker(table).packFiles(upcomingFiles, _ -> {}));
  }

  /**
   * Builds the snapshot of the previous one's files and {@code newFiles}. The previous one had the
   * same {@code binder} and no upcoming files. Blocks.
   */
  TableSnapshot appendFiles(
      FileBinder binder, List<CatalogFile> newFiles, FileReservation reservation) {
    return createSnapshot(
        binder,
        requireNonNull(packer)
            .appendFiles(newFiles, count -> reserveSummaries(binder, count, reservation)),
        new ManifestTree(binder.layout(), CatalogLimits.DEFAULT));
  }

  private static void reserveSummaries(
      FileBinder binder, int manifestCount, FileReservation reservation) {
    reservation.setSummaryCount((long) manifestCount * binder.layout().columns().size());
  }

  private TableSnapshot createSnapshot(
      FileBinder binder, ManifestTree tree, ManifestTree upcomingTree) {
    return new TableSnapshot(
        name,
        TableDefinition.computeLocationId(location),
        binder.layout(),
        TableLayout.findTenantColumn(binder.layout().columns(), tenantColumn),
        tree,
        upcomingTree,
        timeColumn,
        null);
  }

  private ManifestPacker createPacker(TableDefinition table) {
    return new ManifestPacker(
        table,
        this::readIndex,
        table.isRemote(footers) ? CONCURRENT_REMOTE_MANIFEST_READS : 1,
        CatalogLimits.DEFAULT);
  }

  /**
   * A file that was readable may since have been archived. Workers may still have its rows, and
   * otherwise fail only the scans that need it.
   */
  private RowGroupIndex readIndex(TableDefinition table, List<FilePart> parts) {
    try {
      return table.openParts(parts, footers).getIndex();
    } catch (QueryException failure) {
      if (!ObjectStore.isDenial(failure)) {
        throw failure;
      }
      return table.indexPartitions(parts);
    }
  }

  /** Forgets all files. */
  void clearManifests() {
    packer = null;
  }

  /** Builds a snapshot whose scans fail with {@code failure}. */
  TableSnapshot assembleFailedTable(List<Column> columns, QueryException failure) {
    TableLayout layout = TableLayout.createLayout(columns, -1);
    ManifestTree emptyTree = new ManifestTree(layout, CatalogLimits.DEFAULT);
    return new TableSnapshot(
        name,
        TableDefinition.computeLocationId(location),
        layout,
        TableLayout.findTenantColumn(columns, tenantColumn),
        emptyTree,
        emptyTree,
        timeColumn,
        failure);
  }
}
