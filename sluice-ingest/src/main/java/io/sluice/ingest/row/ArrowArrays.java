package io.sluice.ingest.row;

import io.airlift.compress.v3.zstd.ZstdInputStream;
import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;

/** Takes the arrays of one Arrow record batch from its body, in the order of their fields. */
final class ArrowArrays {
  private static final int VIEW_BYTES = 16;
  private static final int MAX_INLINE_VIEW_BYTES = 12;
  private static final long MILLIS_PER_DAY = Dates.MICROS_PER_DAY / 1000;
  private static final DataType UNSIGNED_BIGINT = DataType.createDecimal(20, 0);

  /** Gives values of the type of {@link #findType}. */
  @FunctionalInterface
  interface ArrowArray {
    Value getValue(int row);
  }

  private final RecordBatch batch;
  private final ByteBuffer body;
  private final Map<Long, ArrowArray> dictionaries;
  private final MemoryBudget memory;
  private int nodeIndex;
  private int bufferIndex;
  private int viewIndex;
  private long reservedBytes;

  ArrowArrays(
      RecordBatch batch, ByteBuffer body, Map<Long, ArrowArray> dictionaries, MemoryBudget memory) {
    this.batch = batch;
    this.body = body;
    this.dictionaries = dictionaries;
    this.memory = memory;
  }

  /** Returns the SQL type of {@code field}, or throws 0A000. */
  static DataType findType(Field field, boolean permitsList) {
    return switch (field.typeType()) {
      case Type.Null, Type.Utf8, Type.LargeUtf8, Type.Utf8View -> DataType.TEXT;
      case Type.Binary, Type.LargeBinary, Type.BinaryView, Type.FixedSizeBinary -> DataType.BYTEA;
      case Type.Bool -> DataType.BOOLEAN;
      case Type.Int ->
          isUnsignedLong((Int) field.type(new Int())) ? UNSIGNED_BIGINT : DataType.BIGINT;
      case Type.FloatingPoint ->
          ((FloatingPoint) field.type(new FloatingPoint())).precision() == Precision.DOUBLE
              ? DataType.DOUBLE
              : DataType.REAL;
      case Type.Decimal -> {
        Decimal type = (Decimal) field.type(new Decimal());
        if (type.scale() < 0 || type.scale() > DataType.MAX_DECIMAL_PRECISION) {
          throw createTypeError(field);
        }
        yield DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, type.scale());
      }
      case Type.Date -> DataType.DATE;
      case Type.Time -> DataType.TIME;
      case Type.Timestamp ->
          Objects.toString(((Timestamp) field.type(new Timestamp())).timezone(), "").isEmpty()
              ? DataType.TIMESTAMP
              : DataType.TIMESTAMPTZ;
      case Type.List, Type.LargeList -> {
        if (!permitsList) {
          throw createTypeError(field);
        }
        yield DataType.createArray(findType(field.children(0), false));
      }
      default -> throw createTypeError(field);
    };
  }

  /** Takes the array of the next column or child. */
  ArrowArray readArray(Field field) {
    if (field.dictionary() == null) {
      return readValues(field);
    }
    ArrowArray dictionary = Objects.requireNonNull(dictionaries.get(field.dictionary().id()));
    FieldNode node = takeNode();
    ByteBuffer validity = takeBuffer();
    Int indexType = field.dictionary().indexType();
    IntToLongFunction codes =
        indexType == null
            ? takeIntegers(Integer.SIZE, true)
            : takeIntegers(indexType.bitWidth(), indexType.isSigned());
    return addNulls(
        node, validity, row -> dictionary.getValue(Math.toIntExact(codes.applyAsLong(row))));
  }

  /** Takes an array of the values of {@code field}, whatever its dictionary encoding. */
  ArrowArray readValues(Field field) {
    FieldNode node = takeNode();
    if (field.typeType() == Type.Null) {
      return _ -> Values.NULL;
    }
    ByteBuffer validity = takeBuffer();
    return addNulls(node, validity, takeValues(field));
  }

  /** Releases the decompressed buffers. */
  void releaseMemory() {
    memory.release(reservedBytes);
  }

  private ArrowArray takeValues(Field field) {
    return switch (field.typeType()) {
      case Type.Utf8, Type.Binary -> takeStrings(Integer.SIZE);
      case Type.LargeUtf8, Type.LargeBinary -> takeStrings(Long.SIZE);
      case Type.Utf8View, Type.BinaryView -> takeViews();
      case Type.FixedSizeBinary -> {
        int width = ((FixedSizeBinary) field.type(new FixedSizeBinary())).byteWidth();
        ByteBuffer data = takeBuffer();
        yield row -> new Value.Bytes(copyBytes(data, (long) row * width, width));
      }
      case Type.Bool -> {
        ByteBuffer bits = takeBuffer();
        yield row -> Value.fromBoolean(isBitSet(bits, row));
      }
      case Type.Int -> {
        Int type = (Int) field.type(new Int());
        IntToLongFunction values = takeIntegers(type.bitWidth(), type.isSigned());
        yield isUnsignedLong(type)
            ? row -> new Value.Int128(0, values.applyAsLong(row))
            : row -> Value.fromLong(values.applyAsLong(row));
      }
      case Type.FloatingPoint -> takeFloats((FloatingPoint) field.type(new FloatingPoint()));
      case Type.Decimal ->
          takeDecimals(((Decimal) field.type(new Decimal())).bitWidth(), findType(field, false));
      case Type.Date -> {
        boolean hasDays = ((Date) field.type(new Date())).unit() == DateUnit.DAY;
        IntToLongFunction values = takeIntegers(hasDays ? Integer.SIZE : Long.SIZE, true);
        yield row ->
            Value.fromLong(Math.floorDiv(values.applyAsLong(row), hasDays ? 1 : MILLIS_PER_DAY));
      }
      case Type.Time -> {
        Time type = (Time) field.type(new Time());
        yield takeTimes(type.bitWidth(), type.unit());
      }
      case Type.Timestamp -> takeTimes(Long.SIZE, ((Timestamp) field.type(new Timestamp())).unit());
      case Type.List -> takeLists(Integer.SIZE, field.children(0));
      case Type.LargeList -> takeLists(Long.SIZE, field.children(0));
      default -> throw createTypeError(field);
    };
  }

  private static ArrowArray addNulls(FieldNode node, ByteBuffer validity, ArrowArray values) {
    int rowCount = Math.toIntExact(node.length());
    boolean hasNulls = node.nullCount() != 0;
    return row -> {
      Objects.checkIndex(row, rowCount);
      return hasNulls && !isBitSet(validity, row) ? Values.NULL : values.getValue(row);
    };
  }

  private IntToLongFunction takeIntegers(int bitWidth, boolean isSigned) {
    ByteBuffer data = takeBuffer();
    long mask = isSigned || bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
    return switch (bitWidth) {
      case Byte.SIZE -> row -> data.get(row) & mask;
      case Short.SIZE -> row -> data.getShort(Math.multiplyExact(row, Short.BYTES)) & mask;
      case Integer.SIZE -> row -> data.getInt(Math.multiplyExact(row, Integer.BYTES)) & mask;
      case Long.SIZE -> row -> data.getLong(Math.multiplyExact(row, Long.BYTES));
      default -> throw new IllegalArgumentException("an integer has bit_width=" + bitWidth);
    };
  }

  private ArrowArray takeFloats(FloatingPoint type) {
    short precision = type.precision();
    IntToLongFunction bits = takeIntegers(Short.SIZE << precision, true);
    return switch (precision) {
      case Precision.HALF ->
          row -> Value.fromDouble(Float.float16ToFloat((short) bits.applyAsLong(row)));
      case Precision.SINGLE ->
          row -> Value.fromDouble(Float.intBitsToFloat((int) bits.applyAsLong(row)));
      default -> row -> Value.fromLong(bits.applyAsLong(row));
    };
  }

  private ArrowArray takeDecimals(int bitWidth, DataType type) {
    int width = bitWidth / Byte.SIZE;
    ByteBuffer data = takeBuffer();
    return row -> {
      byte[] littleEndian = copyBytes(data, (long) row * width, width);
      byte[] bigEndian = new byte[width];
      for (int index = 0; index < width; index++) {
        bigEndian[index] = littleEndian[width - 1 - index];
      }
      return Value.fromUnscaled(new BigInteger(bigEndian), type);
    };
  }

  private ArrowArray takeTimes(int bitWidth, short unit) {
    IntToLongFunction values = takeIntegers(bitWidth, true);
    long factor = unit == TimeUnit.SECOND ? 1_000_000 : unit == TimeUnit.MILLISECOND ? 1000 : 1;
    long divisor = unit == TimeUnit.NANOSECOND ? 1000 : 1;
    return row ->
        Value.fromLong(Math.floorDiv(Math.multiplyExact(values.applyAsLong(row), factor), divisor));
  }

  private ArrowArray takeStrings(int offsetBitWidth) {
    IntToLongFunction offsets = takeIntegers(offsetBitWidth, true);
    ByteBuffer data = takeBuffer();
    return row -> {
      long start = offsets.applyAsLong(row);
      return new Value.Bytes(copyBytes(data, start, offsets.applyAsLong(row + 1) - start));
    };
  }

  private ArrowArray takeViews() {
    ByteBuffer views = takeBuffer();
    List<ByteBuffer> data = new ArrayList<>();
    for (long count = batch.variadicBufferCounts(viewIndex++); count > 0; count--) {
      data.add(takeBuffer());
    }
    return row -> {
      int start = Math.multiplyExact(row, VIEW_BYTES);
      int length = views.getInt(start);
      return new Value.Bytes(
          length <= MAX_INLINE_VIEW_BYTES
              ? copyBytes(views, start + 4L, length)
              : copyBytes(data.get(views.getInt(start + 8)), views.getInt(start + 12), length));
    };
  }

  private ArrowArray takeLists(int offsetBitWidth, Field child) {
    IntToLongFunction offsets = takeIntegers(offsetBitWidth, true);
    ArrowArray elements = readArray(child);
    DataType elementType = findType(child, false);
    return row -> {
      List<Value> values = new ArrayList<>();
      long byteCount = 0;
      for (long index = offsets.applyAsLong(row); index < offsets.applyAsLong(row + 1); index++) {
        Value value = elements.getValue(Math.toIntExact(index));
        byteCount += VIEW_BYTES + (value instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0);
        if (byteCount > ValueParser.MAX_TEXT_LENGTH) {
          throw ValueParser.createLengthError();
        }
        values.add(value);
      }
      return ArrayCodec.encodeArray(elementType, values);
    };
  }

  private FieldNode takeNode() {
    return batch.nodes(Objects.checkIndex(nodeIndex++, batch.nodesLength()));
  }

  private ByteBuffer takeBuffer() {
    Buffer range = batch.buffers(Objects.checkIndex(bufferIndex++, batch.buffersLength()));
    ByteBuffer bytes =
        body.slice(Math.toIntExact(range.offset()), Math.toIntExact(range.length()))
            .order(ByteOrder.LITTLE_ENDIAN);
    return batch.compression() == null || !bytes.hasRemaining()
        ? bytes
        : decompressBuffer(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** A compressed buffer starts with its original length, or with -1 if it is stored as it is. */
  private ByteBuffer decompressBuffer(ByteBuffer stored) {
    int length = Math.toIntExact(stored.getLong());
    if (length < 0) {
      return stored.slice();
    }
    byte[] content = memory.allocateBytes(length);
    reservedBytes += length;
    InputStream compressed =
        new ByteArrayInputStream(
            stored.array(), stored.arrayOffset() + stored.position(), stored.remaining());
    try (DataInputStream input =
        new DataInputStream(
            batch.compression().codec() == CompressionType.ZSTD
                ? new ZstdInputStream(compressed)
                : new FramedLZ4CompressorInputStream(compressed))) {
      input.readFully(content, 0, length);
      return ByteBuffer.wrap(content, 0, length);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static byte[] copyBytes(ByteBuffer data, long start, long length) {
    Objects.checkFromIndexSize(start, length, data.limit());
    if (length > 3L * ValueParser.MAX_TEXT_LENGTH) {
      throw ValueParser.createLengthError();
    }
    byte[] bytes = new byte[(int) length];
    data.get((int) start, bytes);
    return bytes;
  }

  private static boolean isBitSet(ByteBuffer bits, int index) {
    return (bits.get(index / Byte.SIZE) >> (index % Byte.SIZE) & 1) != 0;
  }

  private static boolean isUnsignedLong(Int type) {
    return type.bitWidth() == Long.SIZE && !type.isSigned();
  }

  private static QueryException createTypeError(Field field) {
    return QueryException.createUnsupported(
        "column \"%s\" of Arrow type %s".formatted(field.name(), Type.name(field.typeType())));
  }
}
