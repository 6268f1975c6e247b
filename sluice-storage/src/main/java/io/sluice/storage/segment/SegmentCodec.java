package io.sluice.storage.segment;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.Batch;
import io.sluice.columnar.BatchCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The serialized form of the parts of a segment, for the disk tier. It is their form in memory, so
 * decoding only copies arrays. A column keeps the codes of its shared dictionary.
 */
public final class SegmentCodec {
  /** Changes with these encodings, {@link BatchCodec}, decoded values, and the layout of rows. */
  public static final int FORMAT_VERSION = 18;

  private static final int HEADER_BYTES = 64;
  private static final byte PACKED_KIND = 0;
  private static final byte OWN_DICTIONARY_KIND = 1;
  private static final byte SHARED_DICTIONARY_KIND = 2;
  private static final byte WIDE_KIND = 3;
  private static final byte STRING_KIND = 4;

  private SegmentCodec() {}

  public static ByteBuffer encodeRows(SourceRows rows, MemoryBudget budget) {
    ByteBuffer output = allocateBuffer(rows.getRetainedBytes(), budget);
    rows.encode(output);
    return output.flip();
  }

  public static SourceRows decodeRows(ByteBuffer input) {
    return SourceRows.decode(input.order(ByteOrder.LITTLE_ENDIAN));
  }

  /** Returns a buffer with room for a header and for something of {@code retainedBytes}. */
  public static ByteBuffer allocateBuffer(long retainedBytes, MemoryBudget budget) {
    return ByteBuffer.wrap(budget.allocateBytes(Math.toIntExact(HEADER_BYTES + retainedBytes)))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Writes the head and then the body of {@code column}. The head has its own length as an int, the
   * offsets of the blocks, the column's kind, and what that kind needs.
   */
  public static void encodeColumn(EncodedColumn column, ByteBuffer output) {
    encodeHead(column, output);
    getBody(column).encodeBlocks(output);
  }

  /** Returns the head of {@code column}, in an array of its exact length. */
  public static byte[] encodeHead(EncodedColumn column, MemoryBudget budget) {
    try (ScratchBudget scratch = new ScratchBudget(budget)) {
      ByteBuffer output =
          allocateBuffer(column.getRetainedBytes() - getBody(column).countBytes(), scratch);
      encodeHead(column, output);
      byte[] head = new byte[output.position()];
      output.get(0, head);
      return head;
    }
  }

  /** Returns a view of the bytes of the body that {@code rows} need. */
  public static ByteBuffer wrapBody(EncodedColumn column, Interval rows) {
    return getBody(column).wrapBlocks(ColumnHead.getBlocks(rows));
  }

  private static ColumnBody getBody(EncodedColumn column) {
    return requireNonNull(column.findBody(), "body of a cached column");
  }

  private static void encodeHead(EncodedColumn column, ByteBuffer output) {
    int start = output.position();
    output.putInt(0);
    getBody(column).encodeOffsets(output);
    switch (column) {
      case PackedColumn packed -> packed.encodeHead(output.put(PACKED_KIND));
      case DictionaryColumn encoded when encoded.getDomain() == null -> {
        encodeVector(encoded.getEntries(), output.put(OWN_DICTIONARY_KIND));
        encoded.getCodes().encodeHead(output);
      }
      case DictionaryColumn encoded -> {
        output.put(SHARED_DICTIONARY_KIND);
        output.putInt(encoded.getFirstCode()).putInt(encoded.getMeanValueBytes());
        encoded.getCodes().encodeHead(output);
      }
      case WideColumn wide -> wide.encodeHead(output.put(WIDE_KIND));
      case StringColumn strings -> strings.encodeHead(output.put(STRING_KIND));
      case PlainColumn _ -> throw new IllegalArgumentException("a streamed column has no head");
    }
    output.putInt(start, output.position() - start);
  }

  /** Returns a bound on the length of a column's head, unless that has a dictionary or symbols. */
  public static int countHeadBytes(int rowCount) {
    return HEADER_BYTES + (Integer.BYTES + 2 * Long.BYTES) * ColumnBody.countBlocks(rowCount);
  }

  /** Copies at least {@code rows} of a column. {@code domain} is required if the column had one. */
  public static EncodedColumn decodeColumn(
      ByteBuffer input,
      DataType type,
      int rowCount,
      Interval rows,
      @Nullable DictionaryDomain domain) {
    ColumnHead head = decodeHead(input, type, rowCount, domain);
    Interval range = head.locateRows(rows);
    byte[] bytes = new byte[range.getLength() + ColumnHead.PADDING_BYTES];
    input.get(input.position() + range.start(), bytes, 0, range.getLength());
    input.position(input.position() + head.locateRows(new Interval(0, rowCount)).end());
    return head.wrapBody(bytes, 0, rows);
  }

  /**
   * Reads a column's head, whose first int is its length, and leaves {@code input} at the body. The
   * result does not refer to {@code input}. {@code domain} is required if the column had one.
   */
  public static ColumnHead decodeHead(
      ByteBuffer input, DataType type, int rowCount, @Nullable DictionaryDomain domain) {
    input.position(input.position() + Integer.BYTES);
    int[] blockOffsets = decodeInts(input, ColumnBody.countBlocks(rowCount) + 1);
    return new ColumnHead(blockOffsets, decodeColumnFactory(input, type, rowCount, domain));
  }

  private static Function<ColumnBody, EncodedColumn> decodeColumnFactory(
      ByteBuffer input, DataType type, int rowCount, @Nullable DictionaryDomain domain) {
    byte kind = input.get();
    return switch (kind) {
      case PACKED_KIND -> PackedColumn.decodeHead(input, type, rowCount);
      case OWN_DICTIONARY_KIND -> {
        var dictionary = new Dictionary(decodeVector(input, type), type.hasBitwiseEquality());
        yield CodeArray.decodeHead(input, rowCount)
            .andThen(codes -> new DictionaryColumn(codes, dictionary));
      }
      case SHARED_DICTIONARY_KIND -> {
        int firstCode = input.getInt();
        int meanValueBytes = input.getInt();
        DictionaryDomain shared = requireNonNull(domain);
        yield CodeArray.decodeHead(input, rowCount)
            .andThen(codes -> new DictionaryColumn(codes, firstCode, shared, meanValueBytes));
      }
      case WIDE_KIND -> WideColumn.decodeHead(input, type, rowCount);
      case STRING_KIND -> StringColumn.decodeHead(input);
      default -> throw new IllegalArgumentException("unknown column kind " + kind);
    };
  }

  static void encodeInts(int[] values, ByteBuffer output) {
    output.asIntBuffer().put(values);
    output.position(output.position() + Integer.BYTES * values.length);
  }

  static int[] decodeInts(ByteBuffer input, int count) {
    int[] values = new int[count];
    input.asIntBuffer().get(values);
    input.position(input.position() + Integer.BYTES * count);
    return values;
  }

  public static void encodeVector(FlatVector values, ByteBuffer output) {
    BatchCodec.encodeBatch(new Batch(values.getRowCount(), new ColumnVector[] {values}), output);
  }

  /** Returns the row count of the vector at the position of the little-endian {@code input}. */
  public static int peekRowCount(ByteBuffer input) {
    return input.getInt(input.position());
  }

  /**
   * Joins the vectors that fill {@code inputs}, with room for another part in {@code slackDivisor}.
   * The first is copied only once.
   */
  public static FlatVector decodeVectors(
      List<ByteBuffer> inputs, DataType type, int slackDivisor, MemoryBudget scratch) {
    FlatVector joined = type.createVector();
    int rowCount = inputs.stream().mapToInt(SegmentCodec::peekRowCount).sum();
    long byteCount = inputs.stream().mapToLong(ByteBuffer::remaining).sum();
    scratch.reserve(byteCount);
    joined.ensureCapacity(rowCount + rowCount / slackDivisor);
    if (joined instanceof BytesVector strings) {
      long dataBytes = byteCount - (long) Integer.BYTES * rowCount;
      strings.reserveData(dataBytes + dataBytes / slackDivisor);
    }
    for (ByteBuffer input : inputs) {
      if (joined.getRowCount() == 0) {
        var _ = BatchCodec.decodeBatch(input, List.of(type), new ColumnVector[] {joined});
      } else {
        FlatVector next = decodeVector(input, type);
        joined.appendRange(next, 0, next.getRowCount());
      }
    }
    return joined;
  }

  public static FlatVector decodeVector(ByteBuffer input, DataType type) {
    return (FlatVector) BatchCodec.decodeBatch(input, List.of(type)).getColumn(0);
  }
}
