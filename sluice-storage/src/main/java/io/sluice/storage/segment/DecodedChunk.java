package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.storage.segment.ChunkPartitioning.Range;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link SourceChunk} as the serialized {@link Slice}s of a {@link
 * ChunkPartitioning}. Each column is decoded once, and an extract only concatenates stored blocks.
 * Not thread-safe.
 */
public final class DecodedChunk {
  /** A {@link Range} with its tenant. */
  private static final int BYTES_PER_RUN = 96;

  /** An append-only sequence of bytes. */
  public interface BlockStore {
    /** Appends {@code blocks}, and returns the position of the first. */
    long appendBlocks(List<byte[]> blocks);

    /** Fills {@code target} with the block at {@code position}. */
    void readBlock(long position, ByteBuffer target);
  }

  /**
   * The blocks of one column, or of the source rows.
   *
   * @param positions where the block of each slice starts, and then where the last one ends
   * @param unreadSlices those that no extract has had
   */
  private record Blocks(long[] positions, BitSet unreadSlices) {
    int getLength(int slice) {
      return (int) (positions[slice + 1] - positions[slice]);
    }
  }

  private final BlockStore store;
  private final Map<Column, Blocks> columnBlocks = new ConcurrentHashMap<>();

  /** Null before the first extract. */
  private @Nullable Blocks rowBlocks;

  /** The partition of each slice. */
  private int[] partitions = {};

  /** The partitioning if it moves no rows. Another one is restored from {@link #rowBlocks}. */
  private @Nullable ChunkPartitioning runs;

  private int partitioningColumnCount;

  public DecodedChunk(BlockStore store) {
    this.store = store;
  }

  /** Returns the memory outside of the store. */
  public long getRetainedBytes() {
    return (columnBlocks.size() + 2L) * (256 + (long) Long.BYTES * partitions.length)
        + (runs == null ? 0 : (long) BYTES_PER_RUN * partitions.length);
  }

  /**
   * Returns whether every slice has been read. The tenant column does not suffice, because loads
   * read it before they request the others.
   */
  public boolean isConsumed() {
    return partitions.length == 0
        || (columnBlocks.size() > partitioningColumnCount
            && columnBlocks.values().stream().allMatch(blocks -> blocks.unreadSlices().isEmpty()));
  }

  /** Returns whether the columns of {@code request} are decoded. Any thread may call this. */
  public boolean hasColumns(ExtractRequest request) {
    TableLayout layout = request.table().getLayout();
    return !columnBlocks.isEmpty()
        && request.columnIndexes().stream()
            .map(layout::getColumn)
            .allMatch(columnBlocks::containsKey);
  }

  /**
   * Returns the extract, after decoding the columns that no earlier one needed. All requests have
   * the same {@link ExtractRequest#computePartitioningId}. Blocks.
   *
   * @throws UncheckedIOException if the store has lost or damaged a block
   */
  public byte[] encodeExtract(
      ExtractRequest request, Supplier<ChunkReader> opener, MemoryBudget budget) {
    TableLayout layout = request.table().getLayout();
    List<Integer> missingColumns =
        request.columnIndexes().stream()
            .filter(index -> !columnBlocks.containsKey(layout.getColumn(index)))
            .sorted()
            .toList();
    if (rowBlocks == null || (!missingColumns.isEmpty() && partitions.length > 0)) {
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        decodeColumns(layout, missingColumns, opener.get(), scratch);
      }
    }
    int[] slices =
        IntStream.range(0, partitions.length)
            .filter(slice -> request.selectsPartition(partitions[slice]))
            .toArray();
    List<Blocks> sources = new ArrayList<>(List.of(requireNonNull(rowBlocks)));
    if (slices.length > 0) {
      request
          .columnIndexes()
          .forEach(index -> sources.add(requireNonNull(columnBlocks.get(layout.getColumn(index)))));
    }
    return readSlices(slices, sources, budget);
  }

  private byte[] readSlices(int[] slices, List<Blocks> sources, MemoryBudget budget) {
    long byteCount =
        sources.stream()
            .mapToLong(blocks -> Arrays.stream(slices).mapToLong(blocks::getLength).sum())
            .sum();
    byte[] extract = ExtractCodec.allocateExtract(slices.length, byteCount, budget);
    int offset = ExtractCodec.HEADER_BYTES;
    for (int slice : slices) {
      for (Blocks blocks : sources) {
        store.readBlock(
            blocks.positions()[slice], ByteBuffer.wrap(extract, offset, blocks.getLength(slice)));
        offset += blocks.getLength(slice);
        blocks.unreadSlices().clear(slice);
      }
    }
    if (!ExtractCodec.isIntact(extract, sources.size() - 1)) {
      throw new UncheckedIOException(new IOException("a stored slice has a wrong checksum"));
    }
    return extract;
  }

  private void decodeColumns(
      TableLayout layout, List<Integer> columnIndexes, ChunkReader reader, MemoryBudget budget) {
    ChunkPartitioning partitioning =
        rowBlocks == null
            ? partitionRows(layout, reader, budget)
            : runs != null ? runs : restorePartitioning(rowBlocks, reader, budget);
    List<Integer> remaining =
        columnIndexes.stream()
            .filter(index -> !columnBlocks.containsKey(layout.getColumn(index)))
            .toList();
    if (partitions.length > 0 && !remaining.isEmpty()) {
      reader.readColumns(
          remaining,
          budget,
          (columnIndex, rows) -> storeColumn(reader, columnIndex, rows, partitioning, budget));
    }
  }

  /** Also stores the source rows, and the columns that decide the partitions. */
  private ChunkPartitioning partitionRows(
      TableLayout layout, ChunkReader reader, MemoryBudget budget) {
    ShardFilter filter = layout.shardFilter();
    boolean hasKeyRanges = filter != null && filter.findKeyRange() != null;
    int tenantIndex = layout.tenantColumnIndex();
    int keyIndex = filter != null && hasKeyRanges ? filter.keyColumnIndex() : tenantIndex;
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      Map<Integer, ColumnConcatenation> columns =
          reader.collectColumns(
              IntStream.of(tenantIndex, keyIndex).distinct().sorted().boxed().toList(), scratch);
      ColumnConcatenation tenants = requireNonNull(columns.get(tenantIndex));
      runs = hasKeyRanges ? null : ChunkPartitioning.divideRuns(tenants, layout.findShard());
      ChunkPartitioning partitioning =
          runs != null
              ? runs
              : ChunkPartitioning.sortRows(
                  tenants,
                  requireNonNull(columns.get(keyIndex)),
                  layout.findShard(),
                  scratch,
                  budget);
      partitions = partitioning.slices().stream().mapToInt(Range::partition).toArray();
      columns.forEach((columnIndex, rows) -> {
        if (runs != null) {
          storeTenants(layout.getColumn(tenantIndex), partitioning, scratch);
        } else {
          storeColumn(reader, columnIndex, rows, partitioning, budget);
        }
      });
      columnBlocks.values().forEach(blocks -> blocks.unreadSlices().clear());
      partitioningColumnCount = columns.size();
      rowBlocks = storeRows(reader, partitioning, scratch);
      return partitioning;
    }
  }

  private Blocks storeRows(
      ChunkReader reader, ChunkPartitioning partitioning, MemoryBudget scratch) {
    int[] rows = translateOrder(partitioning, reader.findRows(scratch), scratch);
    return storeBlocks(
        partitioning,
        slice ->
            ExtractCodec.encodeRows(
                rows == null
                    ? SourceRows.createRange(slice.start(), slice.getRowCount())
                    : new SourceRows(rows, slice.start(), slice.end()),
                scratch));
  }

  /** Returns the chunk's rows in the order of their slices, or null if that is their own order. */
  private static int @Nullable [] translateOrder(
      ChunkPartitioning partitioning, int @Nullable [] readerRows, MemoryBudget scratch) {
    int[] order = partitioning.order();
    if (order == null || readerRows == null) {
      return order == null ? readerRows : order;
    }
    int[] rows = scratch.allocateInts(partitioning.rowCount());
    System.arraycopy(order, 0, rows, 0, partitioning.rowCount());
    CodeArray.translateCodes(rows, partitioning.rowCount(), readerRows);
    return rows;
  }

  private ChunkPartitioning restorePartitioning(
      Blocks storedRows, ChunkReader reader, MemoryBudget budget) {
    byte[] extract =
        readSlices(IntStream.range(0, partitions.length).toArray(), List.of(storedRows), budget);
    budget.reserve(extract.length);
    List<Slice> slices = ExtractCodec.decodeSlices(extract, List.of());
    int[] order = budget.allocateInts(slices.stream().mapToInt(Slice::getRowCount).sum());
    List<Range> ranges = new ArrayList<>();
    int rowCount = 0;
    for (Slice slice : slices) {
      slice.rows().expandInto(order, rowCount);
      ranges.add(
          new Range(partitions[ranges.size()], rowCount, rowCount + slice.getRowCount(), null));
      rowCount += slice.getRowCount();
    }
    if (reader.findRows(budget) instanceof int[] readerRows) {
      int[] positionsByRow = budget.allocateInts(readerRows[readerRows.length - 1] + 1);
      for (int position = 0; position < readerRows.length; position++) {
        positionsByRow[readerRows[position]] = position;
      }
      CodeArray.translateCodes(order, rowCount, positionsByRow);
    }
    return new ChunkPartitioning(ranges, order, rowCount);
  }

  private void storeTenants(Column column, ChunkPartitioning partitioning, MemoryBudget scratch) {
    columnBlocks.put(
        column,
        storeBlocks(
            partitioning,
            slice ->
                ExtractCodec.encodeColumn(
                    ColumnEncoder.encodeConstant(
                        column.type(), requireNonNull(slice.tenant()), slice.getRowCount()),
                    scratch)));
  }

  private void storeColumn(
      ChunkReader reader,
      int columnIndex,
      ColumnConcatenation rows,
      ChunkPartitioning partitioning,
      MemoryBudget budget) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnEncoder encoder =
          new ColumnEncoder(
              reader.getLayout().getType(columnIndex),
              rows.stageRows(
                  partitioning.order(),
                  partitioning.rowCount(),
                  reader.mayUseDictionary(columnIndex)),
              partitioning.getMaxRowCount(),
              scratch);
      columnBlocks.put(
          reader.getLayout().getColumn(columnIndex),
          storeBlocks(
              partitioning,
              slice ->
                  ExtractCodec.encodeColumn(
                      encoder.encodeForExtract(slice.start(), slice.end()), scratch)));
    }
  }

  private Blocks storeBlocks(ChunkPartitioning partitioning, Function<Range, byte[]> encoder) {
    List<byte[]> blocks = partitioning.slices().stream().map(encoder).toList();
    long[] positions = new long[blocks.size() + 1];
    positions[0] = store.appendBlocks(blocks);
    for (int slice = 0; slice < blocks.size(); slice++) {
      positions[slice + 1] = positions[slice] + blocks.get(slice).length;
    }
    BitSet unreadSlices = new BitSet();
    unreadSlices.set(0, blocks.size());
    return new Blocks(positions, unreadSlices);
  }
}
