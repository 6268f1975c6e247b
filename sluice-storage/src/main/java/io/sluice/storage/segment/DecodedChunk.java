package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Column;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import io.sluice.storage.store.ScratchBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link SourceChunk} as serialized {@link Slice}s, one for each <em>partition</em>:
 * a tenant bucket, or one of the key ranges of a tenant. Each column is decoded once, and an
 * extract only concatenates stored blocks. Not thread-safe.
 */
public final class DecodedChunk {
  private static final int NO_PARTITION = -1;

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

  /** The reader's rows in the order of their slices, and the offset of each slice among them. */
  private record Partitioning(int[] order, int[] offsets) {}

  private final BlockStore store;
  private final Map<Column, Blocks> columnBlocks = new HashMap<>();

  /** Null before the first extract. */
  private @Nullable Blocks rowBlocks;

  /** The partition of each slice. */
  private int[] partitions = {};

  private int partitioningColumnCount;

  public DecodedChunk(BlockStore store) {
    this.store = store;
  }

  /** Returns the memory outside of the store. */
  public long getRetainedBytes() {
    return (columnBlocks.size() + 2L) * (256 + (long) Long.BYTES * partitions.length);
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
      try (ScopedBudget scratch = new ScopedBudget(budget)) {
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
    Partitioning partitioning =
        rowBlocks == null
            ? partitionRows(layout, reader, budget)
            : restorePartitioning(rowBlocks, reader, budget);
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
  private Partitioning partitionRows(TableLayout layout, ChunkReader reader, MemoryBudget budget) {
    ShardFilter filter = layout.shardFilter();
    Shard.KeyRange range = filter == null ? null : filter.findKeyRange();
    int tenantIndex = layout.tenantColumnIndex();
    int keyIndex = filter == null || range == null ? tenantIndex : filter.keyColumnIndex();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      Map<Integer, ColumnConcatenation> columns =
          reader.collectColumns(
              IntStream.of(tenantIndex, keyIndex).distinct().sorted().boxed().toList(), scratch);
      ColumnConcatenation tenants = requireNonNull(columns.get(tenantIndex));
      int[] rowPartitions =
          tenants.mapEntries(entry ->
              filter == null
                  ? TenantBuckets.getBucket(tenants.getEntries(), entry)
                  : filter.shard().containsTenant(tenants.getEntries().getValue(entry))
                      ? 0
                      : NO_PARTITION);
      if (range != null) {
        ColumnConcatenation keys = requireNonNull(columns.get(keyIndex));
        int[] rangeIndexes =
            keys.mapEntries(
                entry -> range.computeIndex(VectorHasher.hashRow(keys.getEntries(), entry)));
        Arrays.setAll(
            rowPartitions,
            row -> rowPartitions[row] == NO_PARTITION ? NO_PARTITION : rangeIndexes[row]);
      }
      Partitioning partitioning = sortByPartition(rowPartitions, budget);
      columns.forEach(
          (columnIndex, rows) -> storeColumn(reader, columnIndex, rows, partitioning, budget));
      columnBlocks.values().forEach(blocks -> blocks.unreadSlices().clear());
      partitioningColumnCount = columns.size();
      int[] rows = partitioning.order().clone();
      CodeArray.translateCodes(rows, rows.length, reader.listRows(scratch));
      int[] offsets = partitioning.offsets();
      rowBlocks =
          storeBlocks(slice ->
              ExtractCodec.encodeRows(
                  new SourceRows(rows, offsets[slice], offsets[slice + 1]), scratch));
      return partitioning;
    }
  }

  private Partitioning sortByPartition(int[] rowPartitions, MemoryBudget budget) {
    int[] rowCounts = new int[Arrays.stream(rowPartitions).max().orElse(0) + 1];
    for (int partition : rowPartitions) {
      if (partition != NO_PARTITION) {
        rowCounts[partition]++;
      }
    }
    partitions =
        IntStream.range(0, rowCounts.length)
            .filter(partition -> rowCounts[partition] > 0)
            .toArray();
    int[] offsets = new int[partitions.length + 1];
    int[] nextOffsets = new int[rowCounts.length];
    for (int slice = 0; slice < partitions.length; slice++) {
      nextOffsets[partitions[slice]] = offsets[slice];
      offsets[slice + 1] = offsets[slice] + rowCounts[partitions[slice]];
    }
    budget.reserve(3L * Integer.BYTES * offsets[partitions.length]);
    int[] order = new int[offsets[partitions.length]];
    for (int row = 0; row < rowPartitions.length; row++) {
      if (rowPartitions[row] != NO_PARTITION) {
        order[nextOffsets[rowPartitions[row]]++] = row;
      }
    }
    return new Partitioning(order, offsets);
  }

  private Partitioning restorePartitioning(
      Blocks storedRows, ChunkReader reader, MemoryBudget budget) {
    byte[] extract =
        readSlices(IntStream.range(0, partitions.length).toArray(), List.of(storedRows), budget);
    budget.reserve(extract.length);
    List<Slice> slices = ExtractCodec.decodeSlices(extract, List.of());
    int[] readerRows = reader.listRows(budget);
    int[] positionsByRow = budget.allocateInts(readerRows[readerRows.length - 1] + 1);
    for (int position = 0; position < readerRows.length; position++) {
      positionsByRow[readerRows[position]] = position;
    }
    int[] offsets = new int[slices.size() + 1];
    budget.reserve((long) Integer.BYTES * readerRows.length);
    int[] order = new int[slices.stream().mapToInt(Slice::getRowCount).sum()];
    for (int slice = 0; slice < slices.size(); slice++) {
      slices.get(slice).rows().expandInto(order, offsets[slice]);
      offsets[slice + 1] = offsets[slice] + slices.get(slice).getRowCount();
    }
    CodeArray.translateCodes(order, order.length, positionsByRow);
    return new Partitioning(order, offsets);
  }

  private void storeColumn(
      ChunkReader reader,
      int columnIndex,
      ColumnConcatenation rows,
      Partitioning partitioning,
      MemoryBudget budget) {
    Column column = reader.getLayout().getColumn(columnIndex);
    int[] offsets = partitioning.offsets();
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ColumnEncoder encoder =
          new ColumnEncoder(
              reader.getLayout().getType(columnIndex),
              rows.stageRows(partitioning.order(), reader.mayUseDictionary(columnIndex)),
              IntStream.range(0, partitions.length)
                  .map(slice -> offsets[slice + 1] - offsets[slice])
                  .max()
                  .orElse(0),
              scratch);
      columnBlocks.put(
          column,
          storeBlocks(slice ->
              ExtractCodec.encodeColumn(
                  encoder.encodeForExtract(offsets[slice], offsets[slice + 1]), scratch)));
    }
  }

  private Blocks storeBlocks(IntFunction<byte[]> encoder) {
    List<byte[]> blocks = IntStream.range(0, partitions.length).mapToObj(encoder).toList();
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
