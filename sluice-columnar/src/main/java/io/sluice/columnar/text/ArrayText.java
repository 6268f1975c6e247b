package io.sluice.columnar.text;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.Value;
import io.sluice.columnar.Values;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** The text form of arrays with one element type, such as <code>{1,NULL,"a b"}</code>. */
final class ArrayText {
  private static final String QUOTED_CHARACTERS = "{},\"\\ \t\n\r\f\u000B";

  private final DataType elementType;
  private final TextFormatter elementFormatter;
  private final FlatVector elements;
  private final TextBuffer elementText = new TextBuffer();

  ArrayText(DataType elementType, FormatSettings settings) {
    this.elementType = elementType;
    this.elementFormatter = TextFormatter.create(elementType, settings);
    this.elements = elementType.createVector();
  }

  void appendArray(byte[] data, int offset, TextBuffer target) {
    elements.clear();
    ArrayCodec.appendElements(data, offset, elements);
    target.appendByte('{');
    for (int row = 0; row < elements.getRowCount(); row++) {
      if (row > 0) {
        target.appendByte(',');
      }
      if (elements.isNull(row)) {
        target.appendText("NULL");
      } else if (elementType.kind() == TypeKind.ARRAY) {
        elementFormatter.appendValue(elements, row, target);
      } else {
        elementText.clear();
        elementFormatter.appendValue(elements, row, elementText);
        appendElement(elementText.getBytes(), elementText.getLength(), target);
      }
    }
    target.appendByte('}');
  }

  static Value parseArray(DataType type, String text, ZoneId zone) {
    String body = text.strip();
    if (!body.startsWith("{") || !body.endsWith("}")) {
      throw createMalformedError(text);
    }
    List<Value> values = new ArrayList<>();
    int end = body.length() - 1;
    int start = body.substring(1, end).isBlank() ? end + 1 : 1;
    while (start <= end) {
      int delimiter = findDelimiter(body, start, end);
      values.add(parseElement(type, body.substring(start, delimiter).strip(), text, zone));
      start = delimiter + 1;
    }
    return ArrayCodec.encodeArray(type.getElementType(), values);
  }

  private void appendElement(byte[] bytes, int length, TextBuffer target) {
    boolean quoted =
        length == 0 || (length == 4 && elementText.toString().equalsIgnoreCase("null"));
    for (int index = 0; index < length && !quoted; index++) {
      quoted = QUOTED_CHARACTERS.indexOf(bytes[index]) >= 0;
    }
    if (!quoted) {
      target.appendBytes(bytes, 0, length);
      return;
    }
    target.appendByte('"');
    for (int index = 0; index < length; index++) {
      if (bytes[index] == '"' || bytes[index] == '\\') {
        target.appendByte('\\');
      }
      target.appendByte(bytes[index]);
    }
    target.appendByte('"');
  }

  /** Returns the index of the comma that ends the element at {@code start}, or {@code end}. */
  private static int findDelimiter(String text, int start, int end) {
    int depth = 0;
    boolean quoted = false;
    int index = start;
    for (; index < end && depth >= 0; index++) {
      char character = text.charAt(index);
      if (character == '\\') {
        index++;
      } else if (character == '"') {
        quoted = !quoted;
      } else if (!quoted && character == ',' && depth == 0) {
        return index;
      } else if (!quoted) {
        depth += character == '{' ? 1 : character == '}' ? -1 : 0;
      }
    }
    if (quoted || depth != 0 || index > end) {
      throw createMalformedError(text);
    }
    return end;
  }

  private static Value parseElement(DataType type, String element, String text, ZoneId zone) {
    DataType elementType = type.getElementType();
    if (element.isEmpty()) {
      throw createMalformedError(text);
    }
    if (element.equalsIgnoreCase("null")) {
      return Values.NULL;
    }
    if (element.startsWith("{")) {
      if (elementType.kind() != TypeKind.ARRAY) {
        throw QueryException.createUnsupported("multidimensional literal of type " + type);
      }
      return parseArray(elementType, element, zone);
    }
    StringBuilder unquoted = new StringBuilder();
    for (int index = 0; index < element.length(); index++) {
      char character = element.charAt(index);
      if (character == '\\' && index + 1 < element.length()) {
        unquoted.append(element.charAt(++index));
      } else if (character != '"') {
        unquoted.append(character);
      }
    }
    return TextParser.parseValue(elementType, unquoted.toString(), zone);
  }

  private static QueryException createMalformedError(String text) {
    return new QueryException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
  }
}
