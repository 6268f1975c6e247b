package io.sluice.execution.result;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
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

  /** Converts {@code values} of {@code type} to {@code exportType}. The result may share them. */
  static ExportColumn convertValues(
      DataType type, DataType exportType, FlatVector values, FormatSettings settings) {
    int rowCount = values.getRowCount();
    if (type.kind() == TypeKind.ARRAY) {
      FlatVector elements = type.getElementType().createVector();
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
          convertValues(type.getElementType(), exportType.getElementType(), elements, settings));
    }
    if (type.kind() == TypeKind.TIME) {
      checkTimes((Int64Vector) values);
    }
    return new ExportColumn(
        exportType,
        type.equals(exportType) ? values : formatValues(type, values, settings),
        NO_OFFSETS,
        null);
  }

  private static void checkTimes(Int64Vector times) {
    for (int row = 0; row < times.getRowCount(); row++) {
      if (!times.isNull(row) && times.getLong(row) == Intervals.MICROS_PER_DAY) {
        throw ExportType.createRangeError("the time 24:00:00");
      }
    }
  }

  private static BytesVector formatValues(
      DataType type, FlatVector values, FormatSettings settings) {
    TextFormatter formatter = TextFormatter.create(type, settings);
    TextBuffer text = new TextBuffer();
    BytesVector texts = new BytesVector();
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
