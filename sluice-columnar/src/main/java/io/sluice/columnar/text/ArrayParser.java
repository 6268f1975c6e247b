package io.sluice.columnar.text;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneId;
import java.util.List;

/** Reads the text form of an array in one pass. An instance parses one value. */
final class ArrayParser {
  /** Only numbers with large exponents exceed this size, beyond {@link #SMALL_ARRAY_BYTES}. */
  private static final int MAX_BYTES_PER_CHARACTER = 16;

  private static final int SMALL_ARRAY_BYTES = 1 << 20;

  private final String text;
  private final ZoneId zone;
  private final StringBuilder element = new StringBuilder();
  private int position;
  private long numericBytes;

  private ArrayParser(String text, ZoneId zone) {
    this.text = text;
    this.zone = zone;
  }

  static Value parseArray(DataType type, String text, ZoneId zone) {
    ArrayParser parser = new ArrayParser(text, zone);
    Value array = parser.readArray(type);
    parser.skipWhitespace();
    parser.requireSyntax(parser.position == text.length());
    return array;
  }

  private Value readArray(DataType type) {
    if (skipDelimiter('[')) {
      throw QueryException.createUnsupported("an array literal with bounds");
    }
    requireSyntax(skipDelimiter('{'));
    FlatVector elements = type.getElementType().createVector();
    if (!skipDelimiter('}')) {
      do {
        elements.appendValue(readElement(type.getElementType()));
      } while (skipDelimiter(','));
      requireSyntax(skipDelimiter('}'));
    }
    DataType elementType = type.getElementType();
    if (elementType.kind() == TypeKind.ARRAY && elements.getRowCount() > 0) {
      List<Integer> dimensions = ArrayCodec.listDimensions(elementType, elements, 0);
      for (int row = 0; row < elements.getRowCount(); row++) {
        requireSyntax(
            !elements.isNull(row)
                && ArrayCodec.listDimensions(elementType, elements, row).equals(dimensions));
      }
      if (dimensions.isEmpty()) {
        elements.clear();
      }
    }
    BytesVector array = new BytesVector();
    ArrayCodec.appendArray(elements, 0, elements.getRowCount(), array);
    return array.getValue(0);
  }

  private Value readElement(DataType type) {
    skipWhitespace();
    if (peekCharacter() == '{') {
      if (type.kind() != TypeKind.ARRAY) {
        throw QueryException.createUnsupported("multidimensional literal of type " + type + "[]");
      }
      return readArray(type);
    }
    element.setLength(0);
    int start = position;
    boolean quoted = skipDelimiter('"');
    int significantLength = 0;
    while ((quoted ? "\"" : "\"{},").indexOf(peekCharacter()) < 0) {
      boolean escaped = peekCharacter() == '\\';
      position += escaped ? 1 : 0;
      element.append(peekCharacter());
      if (quoted || escaped || !TextParser.isSpace(peekCharacter())) {
        significantLength = element.length();
      }
      position++;
    }
    position += quoted ? 1 : 0;
    requireSyntax(position > start);
    if (significantLength == 4 && text.regionMatches(true, start, "null", 0, 4)) {
      return Values.NULL;
    }
    Value value = TextParser.parseValue(type, element.substring(0, significantLength), zone);
    numericBytes += type.kind() == TypeKind.NUMERIC ? value.toBytes().length : 0;
    long maxBytes = SMALL_ARRAY_BYTES + (long) MAX_BYTES_PER_CHARACTER * text.length();
    if (numericBytes > maxBytes) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the numbers of an array literal exceed max_byte_count=" + maxBytes);
    }
    return value;
  }

  private boolean skipDelimiter(char delimiter) {
    skipWhitespace();
    boolean found = peekCharacter() == delimiter;
    position += found ? 1 : 0;
    return found;
  }

  private void skipWhitespace() {
    while (position < text.length() && TextParser.isSpace(text.charAt(position))) {
      position++;
    }
  }

  private char peekCharacter() {
    requireSyntax(position < text.length());
    return text.charAt(position);
  }

  private void requireSyntax(boolean condition) {
    if (!condition) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "malformed array literal: \"%.200s\"".formatted(text));
    }
  }
}
