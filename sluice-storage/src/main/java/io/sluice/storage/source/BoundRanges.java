package io.sluice.storage.source;

import io.sluice.columnar.Column;
import io.sluice.storage.parquet.ParquetFooter;
import io.sluice.storage.parquet.RowGroup;
import io.sluice.storage.store.CatalogReads;
import io.sluice.storage.store.ReadProgress;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The row groups of some ranges, each with the way in which its file stores the table's columns.
 * They do not depend on the shard, the clustering or the derived columns. Immutable.
 */
record BoundRanges(List<BoundRowGroup> rowGroups, boolean isRemote, long retainedBytes) {
  private static final int CONCURRENT_FOOTER_READS = 64;

  /** A {@link BoundFile} with its range, apart from the location. */
  private static final int BYTES_PER_FILE = 320;

  /** A reference to a shared binding, or a constant. */
  private static final int BYTES_PER_BINDING = 32;

  record BoundFile(RowGroupRange range, long writerHash, ColumnBinding[] bindings) {
    ColumnBinding getBinding(TableLayout layout, int columnIndex) {
      if (columnIndex < bindings.length) {
        return bindings[columnIndex];
      }
      Column column = layout.getColumn(columnIndex);
      return PathBinder.bindPath(bindings[layout.getColumnIndex(column.findBaseColumn())], column);
    }
  }

  record BoundRowGroup(BoundFile file, RowGroup rowGroup) {
    ChunkStatistics getStatistics(TableLayout layout, int columnIndex) {
      return file.getBinding(layout, columnIndex).getStatistics(rowGroup);
    }
  }

  /** All that an instance depends on. */
  record Key(long bindingHash, List<RowGroupRange> ranges) {}

  /** Returns the memory that the caller of {@link #bindRanges} provides, for an index too. */
  static long estimateOpenBytes(List<RowGroupRange> ranges, int columnCount) {
    return SchemaReservation.computeCoveredBytes(ranges)
        + ranges.stream().mapToLong(range -> range.estimateOpenBytes(columnCount)).sum();
  }

  /** Blocks to read the footers. */
  static BoundRanges bindRanges(
      FileBinder binder, List<RowGroupRange> ranges, FooterCache footers) {
    try (SchemaReservation schemas =
        new SchemaReservation(binder.location(), ranges, footers.getPool())) {
      return readRanges(binder, ranges, footers, schemas);
    }
  }

  private static BoundRanges readRanges(
      FileBinder binder,
      List<RowGroupRange> ranges,
      FooterCache footers,
      SchemaReservation schemas) {
    SharedBindings bindings = new SharedBindings(binder, footers, schemas::addBytes);
    Function<RowGroupRange, List<BoundRowGroup>> reader =
        range -> {
          ParquetFooter footer = ParquetSource.readFooter(binder, range, footers);
          BoundFile file =
              new BoundFile(
                  range,
                  footer.writerHash(),
                  bindings.bindColumns(range.object(), footer, range.overlay()));
          return footer.rowGroups().subList(range.firstRowGroup(), range.endRowGroup()).stream()
              .map(rowGroup -> new BoundRowGroup(file, rowGroup))
              .toList();
        };
    boolean isRemote =
        ranges.stream().allMatch(range -> footers.getStore().isRemote(range.object().location()));
    Stream<List<BoundRowGroup>> files =
        isRemote
            ? ranges.stream()
                .gather(
                    CatalogReads.mapNestedReads(
                        CONCURRENT_FOOTER_READS, ReadProgress.bindCurrent(reader)))
            : ranges.stream().map(reader);
    List<BoundRowGroup> rowGroups =
        files.peek(_ -> ReadProgress.recordOperation()).flatMap(List::stream).toList();
    long fileBytes = BYTES_PER_FILE + (long) BYTES_PER_BINDING * binder.layout().columns().size();
    return new BoundRanges(
        rowGroups,
        isRemote,
        schemas.getByteCount()
            + ranges.stream()
                .mapToLong(range -> fileBytes + range.object().location().length())
                .sum()
            + rowGroups.stream()
                .mapToLong(bound -> bound.rowGroup().estimateRetainedBytes())
                .sum());
  }
}
