package io.sluice.execution.result;

import com.google.flatbuffers.FlatBufferBuilder;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.TextBuffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;

/** Writes each slice as one record batch message of Arrow's IPC format. */
final class ArrowBatchWriter implements ColumnarEncoder.SliceWriter {
  private static final int NANOS_PER_MICRO = 1000;

  /** A pair's 16 bytes in the growing builder and in the message. */
  private static final int METADATA_BYTES_PER_PAIR = 64;

  /** A row count and a NULL count, or a buffer's offset and length. */
  private record Pair(long first, long second) {}

  private final List<Pair> nodes = new ArrayList<>();
  private final List<Pair> buffers = new ArrayList<>();
  private final TextBuffer body = new TextBuffer();

  @Override
  public void appendSlice(List<ExportColumn> columns, long sliceBytes, GrowthListener listener) {
    body.setGrowthListener(listener);
    // With room for the NULL flags and the padding, the array of a long row need not double.
    body.reserveBytes(sliceBytes + sliceBytes / 32 + 64L * columns.size());
    columns.forEach(this::appendColumn);
  }

  @Override
  public long estimateTakeBytes() {
    return body.getLength() + (long) METADATA_BYTES_PER_PAIR * (nodes.size() + buffers.size());
  }

  @Override
  public int getSlicesPerChunk() {
    return 1;
  }

  @Override
  public ResultChunk takeChunk(int rowCount) {
    byte[] message = takeMessage(rowCount, Map.of());
    return new ResultChunk(
        message, message.length, rowCount, ResultFile.hashBytes(message, message.length));
  }

  @Override
  public long getRetainedBytes() {
    return body.getBytes().length;
  }

  /** Returns the message of the appended columns, with {@code metadata} if there is any. */
  byte[] takeMessage(int rowCount, Map<String, String> metadata) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, nodes.size());
    nodes
        .reversed()
        .forEach(node -> FieldNode.createFieldNode(builder, node.first(), node.second()));
    int nodeVector = builder.endVector();
    RecordBatch.startBuffersVector(builder, buffers.size());
    buffers
        .reversed()
        .forEach(buffer -> Buffer.createBuffer(builder, buffer.first(), buffer.second()));
    int batch =
        RecordBatch.createRecordBatch(builder, rowCount, nodeVector, builder.endVector(), 0, 0);
    byte[] message =
        ArrowMessages.finishMessage(
            builder, MessageHeader.RecordBatch, batch, metadata, body.getLength());
    System.arraycopy(
        body.getBytes(), 0, message, message.length - body.getLength(), body.getLength());
    nodes.clear();
    buffers.clear();
    body.clear();
    return message;
  }

  private void appendColumn(ExportColumn column) {
    FlatVector values = column.values();
    int rowCount = values.getRowCount();
    int nullCount = 0;
    for (int row = 0; values.mayHaveNulls() && row < rowCount; row++) {
      nullCount += values.isNull(row) ? 1 : 0;
    }
    nodes.add(new Pair(rowCount, nullCount));
    appendBits(nullCount == 0 ? 0 : rowCount, row -> !values.isNull(row));
    if (column.elements() instanceof ExportColumn elements) {
      addBuffer(Integer.BYTES * (rowCount + 1L)).asIntBuffer().put(column.elementOffsets());
      appendColumn(elements);
      return;
    }
    switch (values) {
      case Int64Vector longs -> appendLongs(column.type().kind(), longs);
      case Int128Vector words -> appendWords(column.type().kind(), words);
      case BytesVector strings -> appendStrings(strings);
    }
  }

  private void appendBits(int rowCount, IntPredicate isSet) {
    ByteBuffer bits = addBuffer(Math.ceilDiv(rowCount, Byte.SIZE));
    for (int row = 0; row < rowCount; row++) {
      if (isSet.test(row)) {
        bits.put(row >> 3, (byte) (bits.get(row >> 3) | 1 << (row & 7)));
      }
    }
  }

  private void appendLongs(TypeKind kind, Int64Vector vector) {
    int rowCount = vector.getRowCount();
    long[] values = vector.getValues();
    // What a NULL row holds is unspecified, and may be a value of another tenant.
    for (int row = 0; vector.mayHaveNulls() && row < rowCount; row++) {
      values[row] = vector.isNull(row) ? 0 : values[row];
    }
    switch (kind) {
      case BOOLEAN -> appendBits(rowCount, row -> values[row] != 0);
      case SMALLINT -> {
        ByteBuffer output = addBuffer((long) Short.BYTES * rowCount);
        for (int row = 0; row < rowCount; row++) {
          output.putShort((short) values[row]);
        }
      }
      case INTEGER, DATE, REAL -> {
        ByteBuffer output = addBuffer((long) Integer.BYTES * rowCount);
        for (int row = 0; row < rowCount; row++) {
          output.putInt(
              kind == TypeKind.REAL
                  ? Float.floatToIntBits((float) Double.longBitsToDouble(values[row]))
                  : (int) values[row]);
        }
      }
      case DECIMAL -> {
        ByteBuffer output = addBuffer(2L * Long.BYTES * rowCount);
        for (int row = 0; row < rowCount; row++) {
          output.putLong(values[row]).putLong(values[row] >> 63);
        }
      }
      default -> addBuffer((long) Long.BYTES * rowCount).asLongBuffer().put(values, 0, rowCount);
    }
  }

  private void appendWords(TypeKind kind, Int128Vector vector) {
    ByteBuffer output = addBuffer(2L * Long.BYTES * vector.getRowCount());
    for (int row = 0; row < vector.getRowCount(); row++) {
      long high = vector.isNull(row) ? 0 : vector.getHighWords()[row];
      long low = vector.isNull(row) ? 0 : vector.getLowWords()[row];
      switch (kind) {
        case UUID -> output.putLong(Long.reverseBytes(high)).putLong(Long.reverseBytes(low));
        case INTERVAL ->
            output
                .putInt(Intervals.getMonths(high))
                .putInt(Intervals.getDays(high))
                .putLong(convertToNanos(low));
        default -> output.putLong(low).putLong(high);
      }
    }
  }

  private static long convertToNanos(long micros) {
    try {
      return Math.multiplyExact(micros, NANOS_PER_MICRO);
    } catch (ArithmeticException _) {
      throw ExportType.createRangeError("an interval that is infinite or has over 2562047 hours");
    }
  }

  private void appendStrings(BytesVector strings) {
    int rowCount = strings.getRowCount();
    ByteBuffer offsets = addBuffer(Integer.BYTES * (rowCount + 1L));
    if (!strings.mayHaveNulls() && rowCount > 0) {
      offsets.asIntBuffer().put(strings.getOffsets(), 0, rowCount + 1);
      addBuffer(strings.getDataLength()).put(strings.getData(), 0, strings.getDataLength());
      return;
    }
    int byteCount = 0;
    for (int row = 0; row < rowCount; row++) {
      byteCount += strings.isNull(row) ? 0 : strings.getLength(row);
      offsets.putInt(Integer.BYTES * (row + 1), byteCount);
    }
    ByteBuffer output = addBuffer(byteCount);
    for (int row = 0; row < rowCount; row++) {
      if (!strings.isNull(row)) {
        output.put(strings.getData(), strings.getOffset(row), strings.getLength(row));
      }
    }
  }

  /** Appends a buffer of zeros to the body. The result is valid until the next call. */
  private ByteBuffer addBuffer(long byteCount) {
    int start = body.getLength();
    long paddedBytes = ArrowMessages.alignLength(byteCount);
    byte[] bytes = body.reserveBytes(paddedBytes);
    body.setLength((int) (start + paddedBytes));
    Arrays.fill(bytes, start, body.getLength(), (byte) 0);
    buffers.add(new Pair(start, byteCount));
    return ByteBuffer.wrap(bytes).slice(start, (int) byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }
}
