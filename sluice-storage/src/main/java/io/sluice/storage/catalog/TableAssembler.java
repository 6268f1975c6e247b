package io.sluice.storage.catalog;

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
import java.util.Comparator;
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

  /** Chooses the layout of the table of {@code files}. */
  FileBinder createBinder(
      List<Column> columns,
      List<FieldIdentity> identities,
      List<Long> untrustedWriters,
      List<CatalogFile> files) {
    int tenantColumnIndex = TableLayout.findTenantColumn(columns, tenantColumn);
    boolean isClustered =
        tenantColumnIndex >= 0
            && columns.get(tenantColumnIndex).type().hasBitwiseEquality()
            && files.stream().mapToLong(CatalogFile::rowCount).sum() >= MIN_CLUSTERED_ROW_COUNT;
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
    List<Column> columns = binder.layout().columns();
    TableDefinition table = TableDefinition.defineFileTable(binder);
    if (packer == null || !packer.tryChangeTable(table)) {
      packer = createPacker(table);
    }
    List<ManifestSummary> byTime =
        packer
            .packFiles(files, count -> reservation.setSummaryCount((long) count * columns.size()))
            .stream()
            .sorted(Comparator.comparingLong(ManifestSummary::getMaxTime))
            .toList();
    return new TableSnapshot(
        name,
        table.getLocationId(),
        binder.layout(),
        TableLayout.findTenantColumn(columns, tenantColumn),
        byTime,
        createPacker(table).packFiles(upcomingFiles, _ -> {}),
        timeColumn,
        null);
  }

  private ManifestPacker createPacker(TableDefinition table) {
    return new ManifestPacker(
        table, this::readIndex, table.isRemote(footers) ? CONCURRENT_REMOTE_MANIFEST_READS : 1);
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
    return new TableSnapshot(
        name,
        TableDefinition.computeLocationId(location),
        TableLayout.createLayout(columns, -1),
        TableLayout.findTenantColumn(columns, tenantColumn),
        List.of(),
        List.of(),
        timeColumn,
        failure);
  }
}
