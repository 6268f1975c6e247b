package io.sluice.storage.parquet;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ScopedBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.bytestreamsplit.ByteStreamSplitValuesReaderForDouble;
import org.apache.parquet.column.values.bytestreamsplit.ByteStreamSplitValuesReaderForFLBA;
import org.apache.parquet.column.values.bytestreamsplit.ByteStreamSplitValuesReaderForFloat;
import org.apache.parquet.column.values.bytestreamsplit.ByteStreamSplitValuesReaderForInteger;
import org.apache.parquet.column.values.bytestreamsplit.ByteStreamSplitValuesReaderForLong;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.column.values.deltalengthbytearray.DeltaLengthByteArrayValuesReader;
import org.apache.parquet.column.values.deltastrings.DeltaByteArrayReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the non-NULL values of a page into their physical form: numbers and booleans as longs,
 * with floats widened to doubles, and everything else as bytes.
 */
final class ValueDecoder {
  private final PrimitiveType type;
  private final ByteInput input;
  private final HybridDecoder booleans;
  private final ScopedBudget pageBudget;
  private final ScopedBudget expansionBudget;
  private final ScopedBudget outputBudget;
  private @Nullable ValuesReader libraryReader;

  /** The longest value of the page if values share prefixes, and otherwise 0. */
  private int maxExpandedBytes;

  ValueDecoder(PrimitiveType type, ByteInput input, MemoryBudget budget) {
    this.type = type;
    this.input = input;
    this.booleans = new HybridDecoder(input);
    this.pageBudget = new ScopedBudget(budget);
    this.expansionBudget = new ScopedBudget(budget);
    this.outputBudget = new ScopedBudget(budget);
  }

  /** Starts a page of at most {@code valueCount} values at the position of the input. */
  void startPage(Encoding encoding, int valueCount) throws IOException {
    libraryReader = null;
    maxExpandedBytes = 0;
    if (encoding == Encoding.PLAIN || input.getRemainingBytes() == 0) {
      booleans.resetToPacked(1);
    } else if (encoding == Encoding.RLE && type.physicalType() == Type.BOOLEAN) {
      input.skipBytes(Integer.BYTES);
      booleans.reset(1);
    } else {
      int length = Math.toIntExact(input.getRemainingBytes());
      int offset = input.consumeBytes(length);
      ByteBuffer page = ByteBuffer.wrap(input.getBuffer(), offset, length).slice();
      maxExpandedBytes = new DeltaPages(page, valueCount, expansionBudget).validatePage(encoding);
      // The library's readers copy the page, or keep a value and its predecessor.
      pageBudget.reserveAtLeast(Math.max(length, 2L * maxExpandedBytes));
      libraryReader = createLibraryReader(encoding);
      libraryReader.initFromPage(valueCount, ByteBufferInputStream.wrap(page));
    }
  }

  /** Returns the length of the page's longest value if values share prefixes, and otherwise 0. */
  int getMaxExpandedBytes() {
    return maxExpandedBytes;
  }

  /**
   * Replaces the content of {@code target} with the next {@code count} values. The target reserves
   * the bytes of its strings.
   */
  void readValues(int count, FlatVector target) {
    if (target instanceof BytesVector strings) {
      strings.clear();
      readBytes(count, strings);
    } else if (libraryReader != null) {
      readLibraryNumbers(libraryReader, ((Int64Vector) target).resetRows(count), count);
    } else {
      readPlainNumbers(((Int64Vector) target).resetRows(count), count);
    }
    outputBudget.reserveAtLeast((long) Long.BYTES * count);
  }

  /** Skips the next {@code count} values, and may overwrite {@code scratch}. */
  void skipValues(int count, FlatVector scratch) {
    if (libraryReader != null) {
      readValues(count, scratch);
    } else if (type.physicalType() == Type.BOOLEAN) {
      booleans.skipValues(count);
    } else if (type.physicalType() == Type.BYTE_ARRAY) {
      for (int index = 0; index < count; index++) {
        input.consumeBytes(input.readInt());
      }
    } else {
      input.skipBytes((long) count * type.byteLength());
    }
  }

  private void readPlainNumbers(long[] values, int count) {
    Type physicalType = type.physicalType();
    if (physicalType == Type.BOOLEAN) {
      int[] bits = new int[count];
      booleans.readValues(bits, count);
      for (int index = 0; index < count; index++) {
        values[index] = bits[index];
      }
      return;
    }
    int offset = input.consumeBytes(Math.multiplyExact(count, type.byteLength()));
    byte[] bytes = input.getBuffer();
    if (physicalType == Type.INT32) {
      for (int index = 0; index < count; index++) {
        values[index] = LittleEndian.readInt(bytes, offset + Integer.BYTES * index);
      }
    } else if (physicalType == Type.FLOAT) {
      for (int index = 0; index < count; index++) {
        int bits = LittleEndian.readInt(bytes, offset + Integer.BYTES * index);
        values[index] = Double.doubleToRawLongBits(Float.intBitsToFloat(bits));
      }
    } else {
      ByteBuffer.wrap(bytes, offset, count * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(values, 0, count);
    }
  }

  private void readLibraryNumbers(ValuesReader reader, long[] values, int count) {
    for (int index = 0; index < count; index++) {
      values[index] =
          switch (type.physicalType()) {
            case INT32 -> reader.readInteger();
            case FLOAT -> Double.doubleToRawLongBits(reader.readFloat());
            case DOUBLE -> Double.doubleToRawLongBits(reader.readDouble());
            case INT64 -> reader.readLong();
            case BOOLEAN, INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> throw createEncodingMismatch();
          };
    }
  }

  private MalformedParquetException createEncodingMismatch() {
    return new MalformedParquetException(
        "the encoding of a page is invalid for physical_type=" + type.physicalType());
  }

  private void readBytes(int count, BytesVector target) {
    boolean hasLengths = type.physicalType() == Type.BYTE_ARRAY;
    for (int index = 0; index < count; index++) {
      if (libraryReader != null) {
        ByteBuffer value = libraryReader.readBytes().toByteBuffer();
        target.appendBytes(
            value.array(), value.arrayOffset() + value.position(), value.remaining());
      } else {
        int length = hasLengths ? input.readInt() : type.byteLength();
        int offset = input.consumeBytes(length);
        target.appendBytes(input.getBuffer(), offset, length);
      }
    }
  }

  private ValuesReader createLibraryReader(Encoding encoding) {
    return switch (encoding) {
      case DELTA_BINARY_PACKED -> new DeltaBinaryPackingValuesReader();
      case DELTA_LENGTH_BYTE_ARRAY -> new DeltaLengthByteArrayValuesReader();
      case DELTA_BYTE_ARRAY -> new DeltaByteArrayReader();
      case BYTE_STREAM_SPLIT ->
          switch (type.physicalType()) {
            case INT32 -> new ByteStreamSplitValuesReaderForInteger();
            case INT64 -> new ByteStreamSplitValuesReaderForLong();
            case FLOAT -> new ByteStreamSplitValuesReaderForFloat();
            case DOUBLE -> new ByteStreamSplitValuesReaderForDouble();
            case FIXED_LEN_BYTE_ARRAY, INT96 ->
                new ByteStreamSplitValuesReaderForFLBA(type.byteLength());
            case BOOLEAN, BYTE_ARRAY -> throw createEncodingMismatch();
          };
      default -> throw QueryException.createUnsupported("Parquet encoding " + encoding);
    };
  }
}
