package io.sluice.ingest.row;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Reads each top-level object, and each object of a top-level array, as a row. */
final class JsonRowReader {
  private static final int MAX_ELEMENT_COUNT = 65_536;

  /** Clients choose the names, so no table of them outlives a request. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          // Python writes NaN and Infinity.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(ValueParser.MAX_TEXT_LENGTH).build())
          .build();

  private final JsonParser parser;
  private final RowCollector rows;

  private final SerializedString[] columnNames;

  /** The column that each member had in the previous row, whose name is matched without a hash. */
  private final SerializedString[] memberNames;

  private final int[] memberColumns;

  private JsonRowReader(JsonParser parser, RowCollector rows) {
    this.parser = parser;
    this.rows = rows;
    this.columnNames =
        rows.getTable().columns().stream()
            .map(column -> new SerializedString(column.getName()))
            .toArray(SerializedString[]::new);
    // A member beyond the count of columns repeats one, which ends the batch.
    this.memberColumns = new int[columnNames.length + 1];
    this.memberNames = new SerializedString[memberColumns.length];
    Arrays.fill(memberNames, columnNames[0]);
  }

  static void readRows(Reader input, RowCollector rows) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), input)) {
      JsonRowReader reader = new JsonRowReader(parser, rows);
      try {
        reader.readDocuments();
      } catch (StreamReadException failure) {
        throw new QueryException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "invalid JSON at line %d, character %d: %s"
                .formatted(
                    parser.currentLocation().getLineNr(),
                    parser.currentLocation().getColumnNr(),
                    failure
                        .getOriginalMessage()
                        .replaceFirst(" \\((start marker|for \\w+ start).*", "")));
      } catch (StreamConstraintsException failure) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            failure.getOriginalMessage().replaceFirst(", from `.*`", ""));
      }
    }
  }

  private void readDocuments() {
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token != JsonToken.START_ARRAY) {
        readRow();
        continue;
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        readRow();
      }
    }
  }

  private void readRow() {
    rows.setPosition(parser.currentTokenLocation().getLineNr());
    if (!parser.isExpectedStartObjectToken()) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "a row must be a JSON object, not " + RowCollector.abbreviateText(copyDocument()));
    }
    for (int member = 0; selectNextColumn(member); member++) {
      DataType type = rows.getType(memberColumns[member]);
      JsonToken token = parser.nextToken();
      if (token == JsonToken.VALUE_NUMBER_INT && fitsInteger(type)) {
        rows.appendLong(parser.getLongValue());
      } else if (token != JsonToken.VALUE_STRING
          || type.kind() != TypeKind.TEXT
          || !rows.tryAppendAscii(
              parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength())) {
        rows.appendValue(readValue(type));
      }
    }
    rows.endRow();
  }

  /** Reads the name of the row's next member, or returns false at the end of the row. */
  private boolean selectNextColumn(int member) {
    if (!parser.nextName(memberNames[member])) {
      if (parser.currentToken() != JsonToken.PROPERTY_NAME) {
        return false;
      }
      memberColumns[member] = rows.resolveColumn(parser.currentName());
      memberNames[member] = columnNames[memberColumns[member]];
    }
    rows.selectColumn(memberColumns[member]);
    return true;
  }

  private boolean fitsInteger(DataType type) {
    return switch (type.kind()) {
      case INTEGER -> parser.getNumberType() == JsonParser.NumberType.INT;
      case BIGINT -> parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
      default -> false;
    };
  }

  private Value readValue(DataType type) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return Values.NULL;
    } else if (type.kind() == TypeKind.JSONB) {
      return rows.getParser().parseValue(type, copyDocument());
    } else if (token == JsonToken.START_ARRAY && type.kind() == TypeKind.ARRAY) {
      return readArray(type.getElementType());
    } else if (token.isStructStart()) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "type %s cannot hold %s".formatted(type, RowCollector.abbreviateText(copyDocument())));
    } else if (token.isBoolean() && type.kind() == TypeKind.BOOLEAN) {
      return Value.fromBoolean(token == JsonToken.VALUE_TRUE);
    } else if (token.isNumeric() && (type.isDateOrTimestamp() || type.kind() == TypeKind.TIME)) {
      throw ValueParser.createNumericTimeError(parser.getString());
    }
    return rows.getParser()
        .parseValue(
            type,
            token == JsonToken.VALUE_NUMBER_FLOAT && type.isInteger() && !parser.isNaN()
                ? formatWholeNumber()
                : parser.getString());
  }

  /** Libraries write an integer such as 5 as {@code 5.0} if their column has a missing value. */
  private String formatWholeNumber() {
    BigDecimal number = parser.getDecimalValue().stripTrailingZeros();
    // A double of 2^53 or more may already have been rounded.
    return number.scale() <= 0 && number.abs().compareTo(BigDecimal.valueOf(1L << 53)) < 0
        ? number.toPlainString()
        : parser.getString();
  }

  private Value readArray(DataType elementType) {
    List<Value> elements = new ArrayList<>();
    long length = 0;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      Value element = readValue(elementType);
      length += element instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0;
      if (length > ValueParser.MAX_TEXT_LENGTH) {
        throw ValueParser.createLengthError();
      } else if (elements.size() == MAX_ELEMENT_COUNT) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "an array is longer than max_element_count=" + MAX_ELEMENT_COUNT);
      }
      elements.add(element);
    }
    return ArrayCodec.encodeArray(elementType, elements);
  }

  /**
   * Returns the text of the value that starts at the current token, with its numbers as written.
   */
  private String copyDocument() {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      for (int depth = 0; ; parser.nextToken()) {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          generator.writeNumber(parser.getString());
        } else {
          generator.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (text.getBuffer().length() > ValueParser.MAX_TEXT_LENGTH) {
          throw ValueParser.createLengthError();
        } else if (depth == 0) {
          break;
        }
      }
    }
    return text.toString();
  }
}
