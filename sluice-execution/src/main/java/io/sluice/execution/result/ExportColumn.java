package io.sluice.execution.result;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.BytesVector.GrowthListener;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.Intervals;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.FormatSettings;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Values of an {@link ExportType}, with arrays unpacked.
 *
 * @param elementOffsets for an array type: row {@code r} has the {@code elements} from entry {@code
 *     r} up to entry {@code r + 1}
 */
record ExportColumn(
    DataType type, FlatVector values, int[] elementOffsets, @Nullable ExportColumn elements) {
  private static final int[] NO_OFFSETS = {};

  /**
   * Converts {@code values} of {@code type} to {@code exportType}. The result may share them.
   *
   * @param listener learns of all memory before it is allocated
   */
  static ExportColumn convertValues(
      DataType type,
      DataType exportType,
      FlatVector values,
      FormatSettings settings,
      GrowthListener listener) {
    int rowCount = values.getRowCount();
    if (type.kind() == TypeKind.ARRAY) {
      FlatVector elements = allocateElements(type, (BytesVector) values, listener);
      int[] offsets = new int[rowCount + 1];
      for (int row = 0; row < rowCount; row++) {
        if (!values.isNull(row)) {
          ArrayCodec.appendElements((BytesVector) values, row, elements);
        }
        offsets[row + 1] = elements.getRowCount();
      }
      return new ExportColumn(
          exportType,
          values,
          offsets,
          convertValues(
              type.getElementType(), exportType.getElementType(), elements, settings, listener));
    }
    if (type.kind() == TypeKind.TIME) {
      checkTimes((Int64Vector) values);
    }
    return new ExportColumn(
        exportType,
        type.equals(exportType) ? values : formatValues(type, values, settings, listener),
        NO_OFFSETS,
        null);
  }

  /** Returns the bytes of the innermost values, and of the offsets that lead to them. */
  long countBytes() {
    return elements == null
        ? values.getUsedBytes()
        : (long) Integer.BYTES * elementOffsets.length + elements.countBytes();
  }

  /** Tells {@code listener} of {@code addedBytes} more for a chunk of {@code chunkBytes}. */
  static void reserveBytes(GrowthListener listener, long chunkBytes, long addedBytes) {
    listener.prepareGrowth(
        Math.clamp(chunkBytes, 0, Integer.MAX_VALUE), Math.clamp(addedBytes, 0, Integer.MAX_VALUE));
  }

  /** Returns an empty vector that has room for all elements of {@code arrays}. */
  private static FlatVector allocateElements(
      DataType type, BytesVector arrays, GrowthListener listener) {
    int elementCount = 0;
    for (int row = 0; row < arrays.getRowCount(); row++) {
      elementCount += arrays.isNull(row) ? 0 : ArrayCodec.getElementCount(arrays, row);
    }
    FlatVector elements = type.getElementType().createVector();
    int dataBytes = elements instanceof BytesVector ? arrays.getDataLength() : 0;
    // A NULL flag, and a value or the offsets of a string and of its own elements.
    long fixedBytes = 1L + (elements instanceof Int128Vector ? 2 * Long.BYTES : Long.BYTES);
    reserveBytes(listener, 0, fixedBytes * elementCount + dataBytes);
    elements.ensureCapacity(elementCount);
    if (elements instanceof BytesVector strings) {
      strings.ensureDataCapacity(dataBytes);
    }
    return elements;
  }

  private static void checkTimes(Int64Vector times) {
    for (int row = 0; row < times.getRowCount(); row++) {
      if (!times.isNull(row) && times.getLong(row) == Intervals.MICROS_PER_DAY) {
        throw ExportType.createRangeError("the time 24:00:00");
      }
    }
  }

  private static BytesVector formatValues(
      DataType type, FlatVector values, FormatSettings settings, GrowthListener listener) {
    TextFormatter formatter = TextFormatter.create(type, settings);
    TextBuffer text = new TextBuffer();
    BytesVector texts = new BytesVector();
    text.setGrowthListener(listener);
    texts.setGrowthListener(listener);
    reserveBytes(listener, 0, (Integer.BYTES + 1L) * values.getRowCount());
    texts.ensureCapacity(values.getRowCount());
    for (int row = 0; row < values.getRowCount(); row++) {
      if (values.isNull(row)) {
        texts.appendNull();
      } else {
        text.clear();
        formatter.appendValue(values, row, text);
        texts.appendBytes(text.getBytes(), 0, text.getLength());
      }
    }
    return texts;
  }
}
