package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The serialized form of an <em>extract</em>, which is a list of {@link Slice}s: their count, and
 * for each slice one block of its source rows and one of each column. A block is its length, its
 * CRC-32C and the output of {@link SegmentCodec}, so blocks can be stored and concatenated without
 * being decoded.
 */
public final class ExtractCodec {
  static final int HEADER_BYTES = Integer.BYTES;

  private static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

  private ExtractCodec() {}

  /** Returns the block of {@code rows}, which stays reserved in {@code budget}. */
  public static byte[] encodeRows(SourceRows rows, MemoryBudget budget) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      return createBlock(SegmentCodec.encodeRows(rows, scratch), budget);
    }
  }

  /** Returns the block of {@code column}, which stays reserved in {@code budget}. */
  public static byte[] encodeColumn(EncodedColumn column, MemoryBudget budget) {
    if (column.getDomain() != null) {
      throw new IllegalArgumentException("a column of a slice has a shared dictionary");
    }
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ByteBuffer content = SegmentCodec.allocateBuffer(column.getRetainedBytes(), scratch);
      SegmentCodec.encodeColumn(column, content);
      return createBlock(content.flip(), budget);
    }
  }

  /** Returns the extract whose {@code sliceCount} slices consist of {@code blocks}. */
  public static byte[] joinBlocks(int sliceCount, List<byte[]> blocks, MemoryBudget budget) {
    byte[] extract =
        allocateExtract(sliceCount, blocks.stream().mapToLong(block -> block.length).sum(), budget);
    blocks.forEach(ByteBuffer.wrap(extract).position(HEADER_BYTES)::put);
    return extract;
  }

  /** Returns an array that has the header, and room for exactly {@code blockBytes}. */
  static byte[] allocateExtract(int sliceCount, long blockBytes, MemoryBudget budget) {
    budget.reserve(HEADER_BYTES + blockBytes);
    if (blockBytes > Integer.MAX_VALUE / 2) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an extract of byte_count=" + blockBytes + " is too large");
    }
    return ByteBuffer.allocate(HEADER_BYTES + (int) blockBytes).putInt(sliceCount).array();
  }

  /** Returns whether {@code extract} is complete, and all its checksums match. */
  public static boolean isIntact(byte[] extract, int columnCount) {
    if (extract.length < HEADER_BYTES) {
      return false;
    }
    ByteBuffer input = ByteBuffer.wrap(extract);
    long remainingBlockCount = input.getInt() * (columnCount + 1L);
    for (; input.remaining() >= BLOCK_HEADER_BYTES; remainingBlockCount--) {
      int length = input.getInt();
      int checksum = input.getInt();
      if (Integer.compareUnsigned(length, input.remaining()) > 0
          || checksum != computeChecksum(input.slice(input.position(), length))) {
        return false;
      }
      input.position(input.position() + length);
    }
    return remainingBlockCount == 0 && !input.hasRemaining();
  }

  /**
   * Returns the contents of joined blocks that each count as a slice, or none if any is damaged.
   */
  public static List<ByteBuffer> decodeBlocks(byte[] reply) {
    if (!isIntact(reply, 0)) {
      return List.of();
    }
    ByteBuffer input = ByteBuffer.wrap(reply);
    return IntStream.range(0, input.getInt()).mapToObj(_ -> readBlock(input)).toList();
  }

  /** Decodes an {@linkplain #isIntact intact} extract whose columns have {@code types}. */
  static List<Slice> decodeSlices(byte[] extract, List<DataType> types) {
    ByteBuffer input = ByteBuffer.wrap(extract);
    List<Slice> slices = new ArrayList<>();
    for (int sliceCount = input.getInt(); slices.size() < sliceCount; ) {
      SourceRows rows = SegmentCodec.decodeRows(readBlock(input));
      Interval allRows = new Interval(0, rows.getRowCount());
      List<EncodedColumn> columns = new ArrayList<>(types.size());
      for (DataType type : types) {
        columns.add(
            SegmentCodec.decodeColumn(readBlock(input), type, rows.getRowCount(), allRows, null));
      }
      slices.add(new Slice(rows, columns));
    }
    return slices;
  }

  /** Returns the block of {@code content}, which stays reserved in {@code budget}. */
  public static byte[] createBlock(ByteBuffer content, MemoryBudget budget) {
    budget.reserve((long) BLOCK_HEADER_BYTES + content.remaining());
    return ByteBuffer.allocate(BLOCK_HEADER_BYTES + content.remaining())
        .putInt(content.remaining())
        .putInt(computeChecksum(content.duplicate()))
        .put(content)
        .array();
  }

  private static ByteBuffer readBlock(ByteBuffer input) {
    int start = input.position() + BLOCK_HEADER_BYTES;
    int length = input.getInt();
    input.position(start + length);
    return input.slice(start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
