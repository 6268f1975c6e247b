package io.sluice.columnar;

import static io.sluice.columnar.LittleEndian.readInt;
import static io.sluice.columnar.LittleEndian.readLong;
import static io.sluice.columnar.LittleEndian.writeInt;
import static io.sluice.columnar.LittleEndian.writeLong;

import java.util.ArrayList;
import java.util.List;

/**
 * The representation of an ARRAY value as a byte string: the element count, then for each element
 * its length (-1 for NULL) and its bytes. All numbers are little-endian; counts and lengths have
 * four bytes. Equal elements give equal bytes, and elements may be arrays.
 */
public final class ArrayCodec {
  public static final int NULL_LENGTH = -1;

  private ArrayCodec() {}

  /** Appends to {@code target} one array made of {@code count} rows of {@code elements}. */
  public static void appendArray(FlatVector elements, int startRow, int count, BytesVector target) {
    long maxByteCount =
        Integer.BYTES * (1L + count)
            + switch (elements) {
              case Int64Vector _ -> (long) Long.BYTES * count;
              case Int128Vector _ -> 2L * Long.BYTES * count;
              case BytesVector strings ->
                  strings.getOffset(startRow + count) - strings.getOffset(startRow);
            };
    byte[] data = target.reserveData(maxByteCount);
    int start = target.getDataLength();
    writeInt(data, start, count);
    int position = start + Integer.BYTES;
    for (int row = startRow; row < startRow + count; row++) {
      int length =
          elements.isNull(row)
              ? NULL_LENGTH
              : writeElement(elements, row, data, position + Integer.BYTES);
      writeInt(data, position, length);
      position += Integer.BYTES + Math.max(length, 0);
    }
    target.appendReserved(position - start);
  }

  /** Returns the element count of the non-NULL array in {@code row}. */
  public static int getElementCount(BytesVector arrays, int row) {
    return readInt(arrays.getData(), arrays.getOffset(row));
  }

  /**
   * Returns the lengths of the array of {@code type} in {@code row}, of its first element if that
   * is an array, and so on. A NULL or empty array has no dimension.
   */
  public static List<Integer> listDimensions(DataType type, FlatVector arrays, int row) {
    List<Integer> lengths = new ArrayList<>();
    byte[] data = ((BytesVector) arrays).getData();
    int position = ((BytesVector) arrays).getOffset(row);
    boolean isNull = arrays.isNull(row);
    for (DataType level = type.element();
        level != null && !isNull && readInt(data, position) > 0;
        level = level.element()) {
      lengths.add(readInt(data, position));
      isNull = readInt(data, position + Integer.BYTES) == NULL_LENGTH;
      position += 2 * Integer.BYTES;
    }
    return lengths;
  }

  /** Appends the elements of the non-NULL array in {@code row} to {@code target}. */
  public static void appendElements(BytesVector arrays, int row, FlatVector target) {
    appendElements(arrays.getData(), arrays.getOffset(row), target);
  }

  /** Appends the elements of the array encoded at {@code offset} to {@code target}. */
  public static void appendElements(byte[] data, int offset, FlatVector target) {
    int count = readInt(data, offset);
    if (target instanceof Int64Vector longs) {
      readIntegers(data, offset, longs, longs.extendRows(count));
      return;
    }
    int position = offset + Integer.BYTES;
    for (int remaining = count; remaining > 0; remaining--) {
      position = readElement(data, position, target);
    }
  }

  /** Appends the {@code count} elements of the non-NULL arrays {@code [startRow, endRow)}. */
  public static void appendIntegers(
      BytesVector arrays, int startRow, int endRow, int count, Int64Vector target) {
    byte[] data = arrays.getData();
    int[] offsets = arrays.getOffsets();
    int targetRow = target.extendRows(count);
    for (int row = startRow; row < endRow; row++) {
      targetRow = readIntegers(data, offsets[row], target, targetRow);
    }
  }

  /** Appends the element with the zero-based {@code index} of the array at {@code offset}. */
  public static void appendElement(byte[] data, int offset, int index, FlatVector target) {
    int position = offset + Integer.BYTES;
    for (int skipped = 0; skipped < index; skipped++) {
      position += Integer.BYTES + Math.max(readInt(data, position), 0);
    }
    readElement(data, position, target);
  }

  public static Value encodeArray(DataType elementType, List<Value> elements) {
    FlatVector vector = elementType.createVector();
    elements.forEach(vector::appendValue);
    BytesVector array = new BytesVector();
    appendArray(vector, 0, elements.size(), array);
    return array.getValue(0);
  }

  public static List<Value> decodeArray(DataType elementType, Value array) {
    FlatVector vector = elementType.createVector();
    appendElements(array.toBytes(), 0, vector);
    List<Value> elements = new ArrayList<>(vector.getRowCount());
    for (int row = 0; row < vector.getRowCount(); row++) {
      elements.add(vector.getValue(row));
    }
    return elements;
  }

  /**
   * Writes the elements of the array at {@code offset} from {@code startRow} on; returns their end.
   */
  private static int readIntegers(byte[] data, int offset, Int64Vector target, int startRow) {
    long[] values = target.getValues();
    int position = offset + Integer.BYTES;
    int row = startRow;
    for (int endRow = row + readInt(data, offset); row < endRow; row++, position += Integer.BYTES) {
      if (readInt(data, position) == NULL_LENGTH) {
        values[row] = 0;
        target.setNull(row);
      } else {
        values[row] = readLong(data, position + Integer.BYTES);
        position += Long.BYTES;
      }
    }
    return row;
  }

  /** Appends the element at {@code position}, and returns the position of the next one. */
  private static int readElement(byte[] data, int position, FlatVector target) {
    int length = readInt(data, position);
    int start = position + Integer.BYTES;
    if (length == NULL_LENGTH) {
      target.appendNull();
      return start;
    }
    if (target instanceof Int64Vector longs) {
      longs.appendLong(readLong(data, start));
    } else if (target instanceof BytesVector strings) {
      strings.appendBytes(data, start, length);
    } else {
      ((Int128Vector) target)
          .appendWords(readLong(data, start), readLong(data, start + Long.BYTES));
    }
    return start + length;
  }

  private static int writeElement(FlatVector elements, int row, byte[] data, int position) {
    return switch (elements) {
      case Int64Vector longs -> {
        writeLong(data, position, longs.getLong(row));
        yield Long.BYTES;
      }
      case Int128Vector words -> {
        writeLong(data, position, words.getHighWords()[row]);
        writeLong(data, position + Long.BYTES, words.getLowWords()[row]);
        yield 2 * Long.BYTES;
      }
      case BytesVector strings -> {
        int length = strings.getLength(row);
        System.arraycopy(strings.getData(), strings.getOffset(row), data, position, length);
        yield length;
      }
    };
  }
}
