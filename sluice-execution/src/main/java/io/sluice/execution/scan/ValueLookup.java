package io.sluice.execution.scan;

import static io.sluice.storage.segment.EncodedColumn.BLOCK_ROW_COUNT;

import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.VectorHasher;
import io.sluice.execution.operator.FastPath;
import io.sluice.storage.scan.RowRun;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.RowSelection;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Skips the blocks of a scan whose {@link BlockIndex} has none of a column's few accepted values.
 */
final class ValueLookup {
  /** Fewer rows are searched as fast as their index is found. */
  private static final int MIN_ROW_COUNT = 4 * BLOCK_ROW_COUNT;

  /** Bounds already exclude most blocks if each has less than this fraction of the range. */
  private static final int MIN_CLUSTER_COUNT = 4;

  private static final int[] FIRST_COLUMN = {0};

  private final BlockIndex.Cache cache;
  private final Column column;
  private final int position;
  private final Supplier<@Nullable ColumnVector> valueSupplier;
  private final ColumnDecoder decoder;
  private long @Nullable [] valueHashes;
  private long[] rowHashes = {};

  /** Weak, because only the cache accounts for the index. */
  private @Nullable WeakReference<BlockIndex> indexReference;

  private int segmentRowCount;

  /**
   * {@code valueSupplier} returns the accepted values of the column at {@code position}, or null.
   */
  ValueLookup(
      BlockIndex.Cache cache,
      Column column,
      int position,
      Supplier<@Nullable ColumnVector> valueSupplier,
      ColumnDecoder decoder) {
    this.cache = cache;
    this.column = column;
    this.position = position;
    this.valueSupplier = valueSupplier;
    this.decoder = decoder;
  }

  void startRun(RowRun run) {
    indexReference = null;
    segmentRowCount = run.getSegmentRowCount();
    if (segmentRowCount < MIN_ROW_COUNT || !isScatteredIdentifier(run.getColumns()[position])) {
      return;
    }
    if (valueHashes == null && valueSupplier.get() instanceof ColumnVector values) {
      valueHashes = new long[values.getRowCount()];
      VectorHasher.hashRows(
          new Batch(values.getRowCount(), new ColumnVector[] {values}), FIRST_COLUMN, valueHashes);
    }
    if (valueHashes != null && cache.findIndex(run, column) instanceof BlockIndex index) {
      indexReference = new WeakReference<>(index);
    }
  }

  /** Returns whether the index rules out the block of {@code row}. */
  boolean excludesBlock(int row) {
    int block = row / BLOCK_ROW_COUNT;
    BlockIndex index = findIndex();
    return index != null
        && valueHashes != null
        && index.hasBlock(block)
        && !index.mayContainAny(block, valueHashes);
  }

  /**
   * Adds a block that starts at {@code firstRow} and ends by {@code endRow}, if the index lacks it.
   */
  void indexBlock(int firstRow, int endRow, RowSelection scratch) {
    int rowCount = Math.min(BLOCK_ROW_COUNT, segmentRowCount - firstRow);
    BlockIndex index = findIndex();
    if (index == null
        || firstRow % BLOCK_ROW_COUNT != 0
        || firstRow + rowCount > endRow
        || index.hasBlock(firstRow / BLOCK_ROW_COUNT)) {
      return;
    }
    rowHashes = rowHashes.length == 0 ? new long[BLOCK_ROW_COUNT] : rowHashes;
    scratch.resetToRange(firstRow, rowCount);
    VectorHasher.hashRows(
        new Batch(rowCount, new ColumnVector[] {decoder.readColumn(position, scratch)}),
        FIRST_COLUMN,
        rowHashes);
    scratch.clear();
    index.addBlock(firstRow / BLOCK_ROW_COUNT, rowHashes, rowCount);
    FastPath.INDEXED_BLOCKS.recordUse();
  }

  private @Nullable BlockIndex findIndex() {
    return indexReference == null ? null : indexReference.get();
  }

  private boolean isScatteredIdentifier(EncodedColumn encoded) {
    // A sorted column is searched instead, so the disk tier may have read only some of its blocks.
    if (encoded.isSorted()
        || !column.type().hasBitwiseEquality()
        || encoded.getMaxDistinctCount() < BLOCK_ROW_COUNT
        || !DictionaryDomain.hasShortValues(encoded)) {
      return false;
    }
    return column.type().getLayout() != Layout.INT64
        || MIN_CLUSTER_COUNT * measureRange(encoded, segmentRowCount / 2, segmentRowCount / 2)
            > measureRange(encoded, 0, segmentRowCount - 1);
  }

  private static double measureRange(EncodedColumn encoded, int firstRow, int lastRow) {
    return (double) encoded.getUpperBound(firstRow, lastRow)
        - (double) encoded.getLowerBound(firstRow, lastRow);
  }
}
