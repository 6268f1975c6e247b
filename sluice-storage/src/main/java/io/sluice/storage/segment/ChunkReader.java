package io.sluice.storage.segment;

import io.sluice.columnar.ColumnPath;
import io.sluice.columnar.ColumnVector;
import io.sluice.storage.parquet.ColumnCursor;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceReader;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that a {@link DecodedChunk} partitions. Shards take their bucket from the chunk's
 * slices by bucket, so that all partitionings together decode the files once. Calls block.
 */
public final class ChunkReader {
  private final SourceChunk chunk;
  private final TableLayout layout;
  private final SourceData data;
  private final BitSet rowGroups = new BitSet();
  private final Function<ExtractRequest, byte[]> extractor;

  /** Null if the rows come from the files. */
  private final @Nullable BitSet slicedBuckets;

  /** Receives one column. The arguments are valid only during the call. */
  @FunctionalInterface
  interface ColumnConsumer {
    void acceptColumn(int columnIndex, ColumnConcatenation rows);
  }

  /**
   * Creates a reader of {@code chunk}, whose first part begins at row {@code partOffset} of {@code
   * data}.
   *
   * @param extractor answers requests for the chunk that have no shard
   */
  public ChunkReader(
      SourceChunk chunk,
      SourceData data,
      int partOffset,
      Function<ExtractRequest, byte[]> extractor) {
    this.chunk = chunk;
    this.layout = chunk.table().getLayout();
    this.data = data;
    this.extractor = extractor;
    RowGroupIndex index = data.getIndex();
    rowGroups.set(
        index.findRowGroup(partOffset + chunk.firstRow()),
        index.findRowGroup(partOffset + chunk.endRow() - 1) + 1);
    Shard shard = layout.findShard();
    BitSet sharedRowGroups = (BitSet) rowGroups.clone();
    if (shard instanceof Shard.KeyRange range) {
      FileRowSource.pruneRowGroups(index, tenant -> !range.containsTenant(tenant), sharedRowGroups);
    }
    if (shard == null || sharedRowGroups.isEmpty()) {
      this.slicedBuckets = null;
    } else {
      this.slicedBuckets = new BitSet();
      slicedBuckets.set(shard.getBucket());
    }
  }

  TableLayout getLayout() {
    return layout;
  }

  boolean mayUseDictionary(int columnIndex) {
    return FileRowSource.mayUseDictionary(data.getIndex(), translateIndex(columnIndex));
  }

  /**
   * Returns the ascending numbers within the chunk of the rows that {@link #readColumns} supplies,
   * or null if it supplies all.
   */
  int @Nullable [] findRows(MemoryBudget budget) {
    if (slicedBuckets == null) {
      return null;
    }
    List<Slice> slices = readSlices(slicedBuckets, List.of(), budget);
    int[] rows = new int[slices.stream().mapToInt(Slice::getRowCount).sum()];
    budget.reserve((long) Integer.BYTES * rows.length);
    int offset = 0;
    for (Slice slice : slices) {
      slice.rows().expandInto(rows, offset);
      offset += slice.getRowCount();
    }
    return rows;
  }

  void readColumns(List<Integer> columnIndexes, MemoryBudget budget, ColumnConsumer consumer) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      if (slicedBuckets == null) {
        readFiles(columnIndexes, scratch, consumer);
        return;
      }
      List<Slice> slices = readSlices(slicedBuckets, columnIndexes, scratch);
      for (int position = 0; position < columnIndexes.size(); position++) {
        int columnIndex = columnIndexes.get(position);
        try (ScratchBudget columnBudget = new ScratchBudget(budget)) {
          consumer.acceptColumn(
              columnIndex,
              ColumnConcatenation.concatenateSlices(
                  layout.getType(columnIndex), slices, position, columnBudget));
        }
      }
    }
  }

  /** Returns all of {@code columnIndexes} at once. They stay reserved in {@code budget}. */
  Map<Integer, ColumnConcatenation> collectColumns(
      List<Integer> columnIndexes, MemoryBudget budget) {
    if (slicedBuckets == null) {
      try (SourceReader reader = data.createReader(budget)) {
        announceReads(reader, columnIndexes);
        return decodeColumns(reader, columnIndexes, budget);
      }
    }
    List<Slice> slices = readSlices(slicedBuckets, columnIndexes, budget);
    Map<Integer, ColumnConcatenation> columns = new LinkedHashMap<>();
    for (int columnIndex : columnIndexes) {
      columns.put(
          columnIndex,
          ColumnConcatenation.concatenateSlices(
              layout.getType(columnIndex), slices, columns.size(), budget));
    }
    return columns;
  }

  private List<Slice> readSlices(BitSet buckets, List<Integer> columnIndexes, MemoryBudget budget) {
    TableDefinition table = chunk.table().selectShard(null);
    byte[] extract =
        extractor.apply(
            new ExtractRequest(
                new SourceChunk(table, chunk.parts(), chunk.firstRow(), chunk.endRow()),
                buckets,
                columnIndexes.stream()
                    .map(layout::getColumn)
                    .map(table.getLayout()::getColumnIndex)
                    .toList()));
    budget.reserve(2L * extract.length);
    return ExtractCodec.decodeSlices(extract, columnIndexes.stream().map(layout::getType).toList());
  }

  /**
   * One file is decoded a column at a time, which takes the least memory. Several are decoded one
   * after another, so that each is opened once.
   */
  private void readFiles(
      List<Integer> columnIndexes, MemoryBudget budget, ColumnConsumer consumer) {
    List<List<Integer>> batches =
        chunk.parts().size() == 1
            ? columnIndexes.stream().map(List::of).toList()
            : List.of(columnIndexes);
    try (SourceReader reader = data.createReader(budget)) {
      announceReads(reader, columnIndexes);
      if (batches.size() > 1) {
        reader.retainAnnouncedReads();
      }
      for (List<Integer> batch : batches) {
        try (ScratchBudget scratch = new ScratchBudget(budget)) {
          Map<Integer, ColumnConcatenation> columns = decodeColumns(reader, batch, scratch);
          if (!data.isRemote()) {
            reader.releaseBuffers();
          }
          columns.forEach(consumer::acceptColumn);
        }
      }
    }
  }

  /** Each instance of a layout numbers its derived columns differently. */
  private int translateIndex(int columnIndex) {
    return data.getIndex().getLayout().getColumnIndex(layout.getColumn(columnIndex));
  }

  /** Returns a generous estimate of the chunk's uncompressed pages of a column, or 0 if unknown. */
  private long estimatePageBytes(int columnIndex) {
    if (layout.getColumn(columnIndex).path() instanceof ColumnPath path && !path.keys().isEmpty()) {
      // The pages are those of the whole documents.
      return 0;
    }
    RowGroupIndex index = data.getIndex();
    return (long)
        (1.25
            * chunk.getRowCount()
            / index.getRowCount()
            * (double) index.getSummary(translateIndex(columnIndex)).byteCount());
  }

  private void announceReads(SourceReader reader, List<Integer> columnIndexes) {
    reader.announceReads(
        rowGroups, columnIndexes.stream().mapToInt(this::translateIndex).toArray());
  }

  private Map<Integer, ColumnConcatenation> decodeColumns(
      SourceReader reader, List<Integer> columnIndexes, MemoryBudget budget) {
    Map<Integer, ColumnConcatenation> columns = new LinkedHashMap<>();
    for (int rowGroup : rowGroups.stream().toArray()) {
      for (int columnIndex : columnIndexes) {
        ColumnConcatenation target =
            columns.computeIfAbsent(
                columnIndex,
                _ ->
                    new ColumnConcatenation(
                        layout.getType(columnIndex),
                        chunk.getRowCount(),
                        estimatePageBytes(columnIndex),
                        budget));
        ColumnCursor cursor = reader.openColumn(rowGroup, translateIndex(columnIndex));
        for (int remainingCount = data.getIndex().getRowCount(rowGroup); remainingCount > 0; ) {
          ColumnVector rows = cursor.readRows(remainingCount);
          target.appendVector(rows);
          remainingCount -= rows.getRowCount();
        }
      }
    }
    return columns;
  }
}
