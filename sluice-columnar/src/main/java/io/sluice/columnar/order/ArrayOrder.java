package io.sluice.columnar.order;

import static io.sluice.columnar.LittleEndian.readInt;
import static io.sluice.columnar.LittleEndian.readLong;
import static io.sluice.columnar.LittleEndian.writeInt;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import java.io.ByteArrayOutputStream;

/** The order of arrays in the encoding of {@link ArrayCodec}. */
final class ArrayOrder {
  private ArrayOrder() {}

  /**
   * Compares two encoded arrays in the order of {@link ValueOrder}. As in PostgreSQL, the elements
   * of all dimensions decide first, and then the lengths of the dimensions.
   */
  static int compareArrays(
      DataType elementType, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    int order = 0;
    if (elementType.element() instanceof DataType innerType) {
      order =
          compareFlattened(
              innerType, flattenArray(left, leftOffset), flattenArray(right, rightOffset));
      order =
          order != 0
              ? order
              : Integer.compare(readInt(left, leftOffset), readInt(right, rightOffset));
    }
    return order != 0 ? order : compareSequences(elementType, left, leftOffset, right, rightOffset);
  }

  private static int compareFlattened(DataType elementType, byte[] left, byte[] right) {
    return elementType.element() instanceof DataType innerType
        ? compareFlattened(innerType, flattenArray(left, 0), flattenArray(right, 0))
        : compareSequences(elementType, left, 0, right, 0);
  }

  /** Returns the concatenation of the non-NULL arrays in the array at {@code offset}. */
  private static byte[] flattenArray(byte[] data, int offset) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(data, offset, Integer.BYTES);
    int elementCount = 0;
    int position = offset + Integer.BYTES;
    for (int remaining = readInt(data, offset); remaining > 0; remaining--) {
      int length = readInt(data, position);
      position += Integer.BYTES;
      if (length != ArrayCodec.NULL_LENGTH) {
        elementCount += readInt(data, position);
        output.write(data, position + Integer.BYTES, length - Integer.BYTES);
        position += length;
      }
    }
    byte[] flattened = output.toByteArray();
    writeInt(flattened, 0, elementCount);
    return flattened;
  }

  private static int compareSequences(
      DataType elementType, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    int leftCount = readInt(left, leftOffset);
    int rightCount = readInt(right, rightOffset);
    int leftStart = leftOffset + 2 * Integer.BYTES;
    int rightStart = rightOffset + 2 * Integer.BYTES;
    for (int index = 0; index < Math.min(leftCount, rightCount); index++) {
      int order = compareElements(elementType, left, leftStart, right, rightStart);
      if (order != 0) {
        return order;
      }
      leftStart += Integer.BYTES + Math.max(readInt(left, leftStart - Integer.BYTES), 0);
      rightStart += Integer.BYTES + Math.max(readInt(right, rightStart - Integer.BYTES), 0);
    }
    return Integer.compare(leftCount, rightCount);
  }

  /** Compares the elements whose bytes begin at the given offsets, after their lengths. */
  private static int compareElements(
      DataType type, byte[] left, int leftStart, byte[] right, int rightStart) {
    int leftLength = readInt(left, leftStart - Integer.BYTES);
    int rightLength = readInt(right, rightStart - Integer.BYTES);
    if (leftLength == ArrayCodec.NULL_LENGTH || rightLength == ArrayCodec.NULL_LENGTH) {
      return Boolean.compare(
          leftLength == ArrayCodec.NULL_LENGTH, rightLength == ArrayCodec.NULL_LENGTH);
    }
    return switch (type.getLayout()) {
      case INT64 ->
          ValueOrder.compareInt64(type, readLong(left, leftStart), readLong(right, rightStart));
      case INT128 ->
          ValueOrder.compareInt128(
              type,
              readLong(left, leftStart),
              readLong(left, leftStart + Long.BYTES),
              readLong(right, rightStart),
              readLong(right, rightStart + Long.BYTES));
      case BYTES ->
          ValueOrder.compareBytes(
              type,
              left,
              leftStart,
              leftStart + leftLength,
              right,
              rightStart,
              rightStart + rightLength);
    };
  }
}
