package io.sluice.storage.source;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.Value;
import io.sluice.columnar.order.ValueOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sizes and statistics of the row groups of some file parts. Their rows are numbered from 0 in
 * the order of the row groups. Immutable and thread-safe.
 */
public final class RowGroupIndex {
  /** The rows are clustered if a typical tenant's row groups hold at most this share of them. */
  private static final double CLUSTERED_READ_SHARE = 0.25;

  private static final int CLUSTERING_PROBE_COUNT = 16;
  private static final int ROW_GROUPS_PER_BLOCK = 32;

  private final TableLayout layout;
  private final int[] firstRows;
  private final @Nullable ColumnBounds[] bounds;
  private final ColumnSummary[] summaries;

  /** The sequences of row groups with ascending tenants, such as sorted files. */
  private final int sortedSequenceCount;

  private final boolean isSortedByTenant;
  private final double tenantReadShare;

  /** The tenant bounds of each block of row groups; null if those are few or sorted. */
  private final @Nullable ColumnBounds tenantBlocks;

  /** The row groups that hold one tenant, the same as the next; empty without tenant blocks. */
  private final BitSet repeatedTenants;

  /** Null in an index that was built from others, which no scan reads. */
  private final @Nullable StatisticsProvider provider;

  private final Map<Integer, DerivedStatistics> derivedStatistics = new ConcurrentHashMap<>();

  private record DerivedStatistics(ColumnBounds bounds, ColumnSummary summary) {}

  /** Supplies the statistics of each chunk. */
  @FunctionalInterface
  interface StatisticsProvider {
    ChunkStatistics getStatistics(int rowGroup, int columnIndex);

    /** Returns whether all of the chunk's rows are known to satisfy its statistics. */
    default boolean isVerified(int rowGroup, int columnIndex) {
      return false;
    }
  }

  RowGroupIndex(TableLayout layout, int[] rowCounts, StatisticsProvider provider) {
    this.provider = provider;
    this.layout = layout;
    this.firstRows = new int[rowCounts.length + 1];
    for (int rowGroup = 0; rowGroup < rowCounts.length; rowGroup++) {
      firstRows[rowGroup + 1] = Math.addExact(firstRows[rowGroup], rowCounts[rowGroup]);
    }
    this.bounds = new ColumnBounds[layout.columns().size()];
    this.summaries = new ColumnSummary[bounds.length];
    for (int column = 0; column < bounds.length; column++) {
      ColumnBounds columnBounds = new ColumnBounds(layout.getType(column), rowCounts.length);
      bounds[column] = columnBounds;
      summaries[column] = collectColumn(column, rowCounts, provider, columnBounds);
    }
    this.sortedSequenceCount = countSortedSequences();
    this.isSortedByTenant = sortedSequenceCount == 1;
    this.tenantBlocks = coverTenantBlocks();
    this.repeatedTenants = findRepeatedTenants();
    this.tenantReadShare = measureTenantReadShare();
  }

  private RowGroupIndex(
      TableLayout layout,
      int[] firstRows,
      @Nullable ColumnBounds[] bounds,
      ColumnSummary[] summaries) {
    this.layout = layout;
    this.firstRows = firstRows;
    this.provider = null;
    this.bounds = bounds;
    this.summaries = summaries;
    this.sortedSequenceCount = countSortedSequences();
    this.isSortedByTenant = sortedSequenceCount == 1;
    this.tenantBlocks = coverTenantBlocks();
    this.repeatedTenants = findRepeatedTenants();
    this.tenantReadShare = measureTenantReadShare();
  }

  /** Returns the index of these row groups followed by those of {@code next}. */
  public RowGroupIndex appendIndex(RowGroupIndex next) {
    int[] joinedRows = Arrays.copyOf(firstRows, firstRows.length + next.getRowGroupCount());
    for (int rowGroup = 1; rowGroup <= next.getRowGroupCount(); rowGroup++) {
      joinedRows[getRowGroupCount() + rowGroup] =
          Math.addExact(getRowCount(), next.getFirstRow(rowGroup));
    }
    @Nullable ColumnBounds[] joinedBounds = new ColumnBounds[bounds.length];
    ColumnSummary[] joinedSummaries = new ColumnSummary[bounds.length];
    for (int column = 0; column < bounds.length; column++) {
      ColumnBounds known = bounds[column];
      joinedBounds[column] = known == null ? null : known.concatenateRuns(next.getBounds(column));
      joinedSummaries[column] = summaries[column].appendSummary(next.summaries[column]);
    }
    return new RowGroupIndex(layout, joinedRows, joinedBounds, joinedSummaries);
  }

  /** Returns a smaller index that has row group bounds only for the tenant and time columns. */
  public RowGroupIndex retainClusteringBounds() {
    @Nullable ColumnBounds[] retained = new ColumnBounds[bounds.length];
    for (int column : new int[] {layout.tenantColumnIndex(), layout.timeColumnIndex()}) {
      if (column >= 0) {
        retained[column] = bounds[column];
      }
    }
    return new RowGroupIndex(layout, firstRows, retained, summaries);
  }

  /**
   * Returns the index of the same rows in {@code next}, which has the row order of {@code
   * previous}. It has no bounds of a stored column that has changed. Returns null if that would
   * lose partition values.
   */
  public @Nullable RowGroupIndex translateIndex(TableDefinition previous, TableDefinition next) {
    List<Column> columns = next.getLayout().columns();
    Map<Long, Integer> indexesById = new HashMap<>();
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int index = 0; index < bounds.length; index++) {
      indexesById.put(previous.computeColumnId(layout.getColumn(index)), index);
      indexesByName.put(FileSchema.foldName(layout.getColumn(index).name()), index);
    }
    @Nullable ColumnBounds[] nextBounds = new ColumnBounds[columns.size()];
    ColumnSummary[] nextSummaries = new ColumnSummary[columns.size()];
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (indexesById.get(next.computeColumnId(column)) instanceof Integer same) {
        nextBounds[index] = bounds[same];
        nextSummaries[index] = summaries[same];
      } else if (indexesByName.get(FileSchema.foldName(column.name())) instanceof Integer changed) {
        ColumnBounds known = summaries[changed].bounds();
        if (known.isKnown(0) && !known.needsVerification(0)) {
          return null;
        }
        nextSummaries[index] = summaries[changed].withoutBounds(column.type());
      } else {
        nextSummaries[index] =
            ColumnSummary.describeAbsentColumn(column.type(), getRowCount(), next.hasFieldIds());
      }
    }
    return new RowGroupIndex(next.getLayout(), firstRows, nextBounds, nextSummaries);
  }

  public TableLayout getLayout() {
    return layout;
  }

  public int getRowGroupCount() {
    return firstRows.length - 1;
  }

  public int getRowCount() {
    return firstRows[getRowGroupCount()];
  }

  /** Returns the number of the first row of {@code rowGroup}, which may be the row group count. */
  public int getFirstRow(int rowGroup) {
    return firstRows[rowGroup];
  }

  public int getRowCount(int rowGroup) {
    return firstRows[rowGroup + 1] - firstRows[rowGroup];
  }

  /** Returns a new set of all row groups. */
  public BitSet selectAllRowGroups() {
    BitSet rowGroups = new BitSet();
    rowGroups.set(0, getRowGroupCount());
    return rowGroups;
  }

  /** Returns the row group that holds {@code row}. */
  public int findRowGroup(int row) {
    int index = Arrays.binarySearch(firstRows, row);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the bounds of a column in each row group. */
  public ColumnBounds getBounds(int columnIndex) {
    if (columnIndex >= bounds.length) {
      return getDerivedStatistics(columnIndex).bounds();
    }
    return requireNonNull(bounds[columnIndex], "row group bounds of the column were dropped");
  }

  /** Clears those of {@code rowGroups} in which no row satisfies {@code constraint}. */
  public void pruneRowGroups(ColumnConstraint constraint, BitSet rowGroups) {
    int column = layout.getColumnIndex(constraint.getColumn());
    ColumnBounds runs = getBounds(column);
    for (int next = rowGroups.nextSetBit(0); next >= 0; next = rowGroups.nextSetBit(next + 1)) {
      if (!constraint.mayMatchVerifiedRun(runs, next)
          && (!runs.needsVerification(next)
              || (provider != null && provider.isVerified(next, column)))) {
        rowGroups.clear(next);
      }
    }
  }

  /**
   * Returns whether {@code rowGroup} has no row that satisfies {@code constraint}, provided that
   * its statistics are right. A read of the constraint's column fails if they are not.
   */
  public boolean claimsNoMatch(ColumnConstraint constraint, int rowGroup) {
    return !constraint.mayMatchVerifiedRun(
        getBounds(layout.getColumnIndex(constraint.getColumn())), rowGroup);
  }

  public ColumnBounds getTenantBounds() {
    return getBounds(layout.tenantColumnIndex());
  }

  public ColumnSummary getSummary(int columnIndex) {
    return columnIndex < summaries.length
        ? summaries[columnIndex]
        : getDerivedStatistics(columnIndex).summary();
  }

  /** Returns whether a tenant's rows can be read without reading most others. */
  public boolean isClustered() {
    // The read share counts the row groups of both ends of a range, which are three in a sorted
    // file.

    return tenantReadShare <= CLUSTERED_READ_SHARE
        || (getRowGroupCount() * CLUSTERED_READ_SHARE >= sortedSequenceCount
            && (isSortedByTenant || tenantReadShare <= 3 * CLUSTERED_READ_SHARE));
  }

  /** Returns how many rows of other tenants a typical tenant's row groups hold. */
  public long estimateNeighborRowCount() {
    return (long) (tenantReadShare * getRowCount());
  }

  /**
   * Estimates the rows of the tenant that fills the most row groups, or returns 0 if none fills
   * any. Each of its ranges also has half of a row group at either end.
   */
  public int estimateLargestTenantRows() {
    Map<Value, Long> rowCounts = new HashMap<>();
    Value previous = null;
    for (int rowGroup = 0;
        layout.tenantColumnIndex() >= 0 && rowGroup < getRowGroupCount();
        rowGroup++) {
      ColumnBounds tenantBounds = getTenantBounds();
      Value tenant =
          tenantBounds.isConstant(rowGroup) ? tenantBounds.getMins().getValue(rowGroup) : null;
      if (tenant != null) {
        rowCounts.merge(
            tenant, getRowCount(rowGroup) * (tenant.equals(previous) ? 1L : 2L), Long::sum);
      }
      previous = tenant;
    }
    return (int) Math.min(getRowCount(), rowCounts.values().stream().reduce(0L, Math::max));
  }

  /** Returns the number of rows in {@code rowGroups}. */
  public long countRows(BitSet rowGroups) {
    long rowCount = 0;
    for (int next = rowGroups.nextSetBit(0); next >= 0; next = rowGroups.nextSetBit(next + 1)) {
      rowCount += getRowCount(next);
    }
    return rowCount;
  }

  /** Estimates the encoded size of one row of {@code columnIndexes}; at least 1. */
  public long estimateRowBytes(int[] columnIndexes) {
    long byteCount = 1;
    for (int column : columnIndexes) {
      long fileBytes = Math.ceilDiv(getSummary(column).byteCount(), getRowCount());
      byteCount +=
          layout.getType(column).getLayout() == Layout.INT64
              ? Math.min(fileBytes, Integer.BYTES)
              : Math.ceilDiv(2 * fileBytes, 3);
    }
    return byteCount;
  }

  /** Reports, in order, the row groups that may hold the tenant in {@code row} of a vector. */
  public void findTenantRowGroups(FlatVector tenants, int row, IntConsumer consumer) {
    ColumnBounds tenantBounds = getTenantBounds();
    boolean isNull = tenants.isNull(row);
    boolean isSearchable = isSortedByTenant && !isNull;
    int rowGroup = isSearchable ? findFirstRowGroup(tenants, row) : 0;
    int testedBlock = -1;
    for (; rowGroup < getRowGroupCount(); rowGroup++) {
      if (isNull
          ? tenantBounds.mayHaveNulls(rowGroup)
          : tenantBounds.mayContain(rowGroup, tenants, row)) {
        consumer.accept(rowGroup);
      } else if (isSearchable) {
        return;
      } else if (!isNull && tenantBlocks != null) {
        int block = rowGroup / ROW_GROUPS_PER_BLOCK;
        rowGroup = repeatedTenants.nextClearBit(rowGroup);
        int lastInBlock = (block + 1) * ROW_GROUPS_PER_BLOCK - 1;
        if (rowGroup < lastInBlock
            && block != testedBlock
            && !tenantBlocks.mayContain(block, tenants, row)) {
          rowGroup = lastInBlock;
        }
        testedBlock = block;
      }
    }
  }

  public long estimateRetainedBytes() {
    long byteCount = (long) Integer.BYTES * firstRows.length;
    for (ColumnBounds columnBounds : bounds) {
      byteCount += 512 + (columnBounds == null ? 0 : columnBounds.estimateRetainedBytes());
    }
    return byteCount;
  }

  private DerivedStatistics getDerivedStatistics(int columnIndex) {
    return derivedStatistics.computeIfAbsent(
        columnIndex,
        _ -> {
          int[] rowCounts = IntStream.range(0, getRowGroupCount()).map(this::getRowCount).toArray();
          ColumnBounds runs = new ColumnBounds(layout.getType(columnIndex), rowCounts.length);
          return new DerivedStatistics(
              runs, collectColumn(columnIndex, rowCounts, requireNonNull(provider), runs));
        });
  }

  private @Nullable ColumnBounds coverTenantBlocks() {
    return layout.tenantColumnIndex() < 0
            || isSortedByTenant
            || getRowGroupCount() <= ROW_GROUPS_PER_BLOCK
        ? null
        : getTenantBounds().coverGroups(ROW_GROUPS_PER_BLOCK);
  }

  private BitSet findRepeatedTenants() {
    BitSet rowGroups = new BitSet();
    for (int next = 1; tenantBlocks != null && next < getRowGroupCount(); next++) {
      ColumnBounds tenantBounds = getTenantBounds();
      if (tenantBounds.isConstant(next - 1)
          && tenantBounds.isConstant(next)
          && tenantBounds.mayContain(next - 1, tenantBounds.getMins(), next)) {
        rowGroups.set(next - 1);
      }
    }
    return rowGroups;
  }

  private int countSortedSequences() {
    return getRowGroupCount()
        + 1
        - (layout.tenantColumnIndex() < 0 ? 0 : getTenantBounds().countAscendingRuns());
  }

  private int findFirstRowGroup(FlatVector tenants, int row) {
    DataType type = layout.getType(layout.tenantColumnIndex());
    FlatVector maxes = getTenantBounds().getMaxes();
    int low = 0;
    int high = getRowGroupCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ValueOrder.compareRows(type, maxes, middle, tenants, row) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the mean share of the rows that lie in row groups which may hold a tenant and also hold
   * others. The probed tenants are the minimums of evenly spaced row groups.
   */
  private double measureTenantReadShare() {
    if (layout.tenantColumnIndex() < 0) {
      return 0;
    }
    ColumnBounds tenantBounds = getTenantBounds();
    int probeCount = Math.min(CLUSTERING_PROBE_COUNT, getRowGroupCount());
    double rowCount = 0;
    for (int probe = 0; probe < probeCount; probe++) {
      int probed = (int) ((long) probe * getRowGroupCount() / probeCount);
      for (int rowGroup = 0; rowGroup < getRowGroupCount(); rowGroup++) {
        if (!tenantBounds.isConstant(rowGroup)
            && (!tenantBounds.isKnown(probed)
                || tenantBounds.mayContain(rowGroup, tenantBounds.getMins(), probed)
                || tenantBounds.mayContain(rowGroup, tenantBounds.getMaxes(), probed))) {
          rowCount += getRowCount(rowGroup);
        }
      }
    }
    return rowCount / probeCount / getRowCount();
  }

  /** Placement and cold scans depend on the bounds of tenants and times before any row is read. */
  private ColumnSummary collectColumn(
      int column, int[] rowCounts, StatisticsProvider provider, ColumnBounds target) {
    long nullCount = 0;
    long maxDistinctCount = 0;
    long summedDistinctCount = 0;
    long byteCount = 0;
    boolean isTrusted = column == layout.tenantColumnIndex() || column == layout.timeColumnIndex();
    for (int rowGroup = 0; rowGroup < rowCounts.length; rowGroup++) {
      ChunkStatistics chunk = provider.getStatistics(rowGroup, column);
      target.appendRun(isTrusted ? chunk.withoutVerification() : chunk, rowCounts[rowGroup]);
      long distinctCount = chunk.distinctCount() < 0 ? rowCounts[rowGroup] : chunk.distinctCount();
      nullCount += Math.max(0, chunk.nullCount());
      maxDistinctCount = Math.max(maxDistinctCount, distinctCount);
      summedDistinctCount += distinctCount;
      byteCount += chunk.byteCount();
    }
    boolean isAscending =
        rowCounts.length > 1 && target.countAscendingRuns() > rowCounts.length / 2;
    return new ColumnSummary(
        target.mergeRuns(),
        nullCount,
        maxDistinctCount,
        summedDistinctCount,
        isAscending,
        byteCount);
  }
}
