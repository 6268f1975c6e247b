package io.sluice.columnar.text;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Int128Vector;
import io.sluice.columnar.Int64Vector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.decimal.MutableInt128;
import io.sluice.columnar.decimal.Numerics;
import io.sluice.columnar.time.Dates;
import io.sluice.columnar.time.ZoneConverter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the values of one type in PostgreSQL's text form. Not thread-safe. */
public final class TextFormatter {
  private final DataType type;
  private final FormatSettings settings;
  private @Nullable ZoneConverter zoneConverter;
  private @Nullable NumberFormatter numberFormatter;
  private @Nullable ArrayText arrayText;

  private TextFormatter(DataType type, FormatSettings settings) {
    this.type = type;
    this.settings = settings;
  }

  public static TextFormatter create(DataType type, FormatSettings settings) {
    return new TextFormatter(type, settings);
  }

  /** Formats one non-NULL value with the default settings in {@code zone}. */
  public static String formatValue(DataType type, Value value, ZoneId zone) {
    return create(type, FormatSettings.DEFAULT.withTimeZone(zone)).formatValue(value);
  }

  /**
   * Returns the text of {@code value} within a struct or a map, which no session setting affects.
   */
  public static String formatStoredValue(DataType type, Value value) {
    return convertToJsonForm(type, formatValue(type, value, ZoneOffset.UTC));
  }

  /**
   * Converts the {@code text} of a value of {@code type} to JSON's form: ISO 8601 for a timestamp.
   */
  public static String convertToJsonForm(DataType type, String text) {
    if (type.kind() != TypeKind.TIMESTAMP && type.kind() != TypeKind.TIMESTAMPTZ) {
      return text;
    }
    int end = text.length() - (text.endsWith(" BC") ? " BC".length() : 0);
    String minutes = "+-".indexOf(text.charAt(end - 3)) >= 0 ? ":00" : "";
    return text.substring(0, end).replace(' ', 'T') + minutes + text.substring(end);
  }

  /** Formats one non-NULL value. This allocates, so it is not for loops over rows. */
  public String formatValue(Value value) {
    FlatVector vector = type.createVector();
    vector.appendValue(value);
    TextBuffer buffer = new TextBuffer();
    appendValue(vector, 0, buffer);
    return buffer.toString();
  }

  /** Appends the non-NULL value in {@code row} to {@code target}. */
  public void appendValue(FlatVector vector, int row, TextBuffer target) {
    if (vector instanceof Int64Vector longs) {
      appendInt64(longs.getLong(row), target);
    } else if (vector instanceof BytesVector strings) {
      appendBytes(strings.getData(), strings.getOffset(row), strings.getLength(row), target);
    } else {
      Int128Vector words = (Int128Vector) vector;
      appendInt128(words.getHighWords()[row], words.getLowWords()[row], target);
    }
  }

  public void appendInt64(long value, TextBuffer target) {
    switch (type.kind()) {
      case BOOLEAN -> target.appendByte(value != 0 ? 't' : 'f');
      case REAL -> getNumberFormatter().appendReal(Double.longBitsToDouble(value), target);
      case DOUBLE -> getNumberFormatter().appendDouble(Double.longBitsToDouble(value), target);
      case DECIMAL -> appendDecimal(value >> 63, value, target);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> appendDateOrTimestamp(value, target);
      case TIME -> TemporalFormatter.appendTime(value, target);
      default -> target.appendLong(value);
    }
  }

  private void appendDateOrTimestamp(long value, TextBuffer target) {
    int infinitySign = Dates.getInfinitySign(type.kind(), value);
    if (infinitySign != 0) {
      target.appendText(infinitySign > 0 ? "infinity" : "-infinity");
    } else if (type.kind() == TypeKind.DATE) {
      TemporalFormatter.appendDate(value, target);
    } else if (type.kind() == TypeKind.TIMESTAMP) {
      TemporalFormatter.appendTimestamp(value, target);
    } else {
      TemporalFormatter.appendZonedTimestamp(value, getZoneConverter().getOffset(value), target);
    }
  }

  public void appendInt128(long high, long low, TextBuffer target) {
    switch (type.kind()) {
      case INTERVAL -> TemporalFormatter.appendInterval(high, low, target);
      case UUID -> {
        target.appendHex(high >>> 32, 8);
        appendUuidGroup(high >>> 16, 4, target);
        appendUuidGroup(high, 4, target);
        appendUuidGroup(low >>> 48, 4, target);
        appendUuidGroup(low, 12, target);
      }
      default -> appendDecimal(high, low, target);
    }
  }

  public void appendBytes(byte[] data, int offset, int length, TextBuffer target) {
    switch (type.kind()) {
      case BYTEA -> {
        target.appendByte('\\');
        target.appendByte('x');
        for (int index = offset; index < offset + length; index++) {
          target.appendHex(data[index], 2);
        }
      }
      case NUMERIC -> appendNumeric(data, offset, offset + length, target);
      case REGCLASS, REGTYPE, REGNAMESPACE -> {
        int nameOffset = offset + 1;
        while (data[nameOffset - 1] != ' ') {
          nameOffset++;
        }
        target.appendBytes(data, nameOffset, offset + length - nameOffset);
      }
      case ARRAY -> {
        if (arrayText == null) {
          arrayText = new ArrayText(type.getElementType(), settings);
        }
        arrayText.appendArray(data, offset, target);
      }
      default -> {
        target.appendBytes(data, offset, length);
        if (type.padding() > 0) {
          target.appendText(
              " "
                  .repeat(
                      Math.max(
                          type.padding() - Utf8.countCharacters(data, offset, offset + length),
                          0)));
        }
      }
    }
  }

  private void appendNumeric(byte[] data, int start, int end, TextBuffer target) {
    MutableInt128 unscaled = new MutableInt128();
    int scale = Numerics.tryLoadNumber(data, start, end, unscaled);
    if (scale >= 0 && scale <= DataType.MAX_DECIMAL_PRECISION) {
      getNumberFormatter().appendDecimal(unscaled.getHigh(), unscaled.getLow(), scale, target);
    } else {
      target.appendText(Numerics.decodeNumber(data, start, end).toPlainString());
    }
  }

  private void appendDecimal(long high, long low, TextBuffer target) {
    getNumberFormatter().appendDecimal(high, low, type.scale(), target);
  }

  private static void appendUuidGroup(long bits, int digitCount, TextBuffer target) {
    target.appendByte('-');
    target.appendHex(bits, digitCount);
  }

  private NumberFormatter getNumberFormatter() {
    if (numberFormatter == null) {
      numberFormatter = new NumberFormatter(settings.extraFloatDigits());
    }
    return numberFormatter;
  }

  private ZoneConverter getZoneConverter() {
    if (zoneConverter == null) {
      zoneConverter = new ZoneConverter(settings.timeZone());
    }
    return zoneConverter;
  }
}
