package io.sluice.ingest.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.text.TextFormatter;
import io.sluice.columnar.time.Dates;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Appends rows of a format with types. A value of another type than its column's is converted
 * through its text, so it meets the same rules as in CSV.
 */
final class TypedRowAppender {
  private final RowCollector rows;
  private final List<Column> sources;
  private final int[] targets;
  private long rowCount;

  TypedRowAppender(RowCollector rows, List<Column> sources) {
    rows.countRows();
    this.rows = rows;
    this.sources = sources;
    this.targets = sources.stream().map(Column::name).mapToInt(rows::resolveColumn).toArray();
    if (sources.isEmpty()) {
      throw new QueryException(SqlState.BAD_COPY_FILE_FORMAT, "the content has no columns");
    }
  }

  /** Appends the row that has {@code values}, by the index of their source columns. */
  void appendRow(IntFunction<Value> values) {
    rows.setPosition(++rowCount);
    for (int index = 0; index < targets.length; index++) {
      rows.selectColumn(targets[index]);
      rows.appendValue(
          convertValue(
              values.apply(index), sources.get(index).type(), rows.getType(targets[index])));
    }
    rows.endRow();
  }

  private Value convertValue(Value value, DataType source, DataType target) {
    if (value.isNull()) {
      return value;
    } else if (value instanceof Value.Bytes(byte[] bytes)
        && bytes.length > 3 * ValueParser.MAX_TEXT_LENGTH) {
      throw ValueParser.createLengthError();
    } else if (source.kind() == TypeKind.ARRAY && target.kind() == TypeKind.ARRAY) {
      return ArrayCodec.encodeArray(
          target.getElementType(),
          ArrayCodec.decodeArray(source.getElementType(), value).stream()
              .map(element ->
                  convertValue(element, source.getElementType(), target.getElementType()))
              .toList());
    } else if (source.isNumeric()
        && (target.isDateOrTimestamp() || target.kind() == TypeKind.TIME)) {
      throw ValueParser.createNumericTimeError(TextFormatter.formatStoredValue(source, value));
    } else if (keepsValue(source, target)) {
      return checkRange(value, target);
    } else if (source.kind() == TypeKind.BYTEA
        && target.kind() == TypeKind.UUID
        && value.toBytes().length == 2 * Long.BYTES) {
      ByteBuffer bytes = ByteBuffer.wrap(value.toBytes());
      return new Value.Int128(bytes.getLong(), bytes.getLong());
    }
    return rows.getParser().parseValue(target, formatValue(value, source));
  }

  private static boolean keepsValue(DataType source, DataType target) {
    return switch (target.kind()) {
      case BIGINT -> source.isInteger();
      case DOUBLE -> source.isFloatingPoint();
      case TIMESTAMP ->
          source.kind() == TypeKind.TIMESTAMP || source.kind() == TypeKind.TIMESTAMPTZ;
      // A file may hold more digits than it declares, or text that is not UTF-8.
      case DECIMAL, TEXT, JSONB -> false;
      default -> source.equals(target);
    };
  }

  private static Value checkRange(Value value, DataType type) {
    if (type.kind() == TypeKind.DATE) {
      Dates.checkDate(ValueParser.checkFinite(type, value.toLong()));
    } else if (type.isDateOrTimestamp()) {
      Dates.checkTimestamp(ValueParser.checkFinite(type, value.toLong()));
    } else if (type.kind() == TypeKind.TIME
        && (value.toLong() < 0 || value.toLong() > Dates.MICROS_PER_DAY)) {
      throw Dates.createRangeError("time");
    }
    return value;
  }

  private static String formatValue(Value value, DataType type) {
    if (type.getLayout() != Layout.BYTES || type.kind() == TypeKind.ARRAY) {
      return TextFormatter.formatStoredValue(type, checkRange(value, type));
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(value.toBytes())).toString();
    } catch (CharacterCodingException _) {
      throw new QueryException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "the value is not UTF-8");
    }
  }
}
