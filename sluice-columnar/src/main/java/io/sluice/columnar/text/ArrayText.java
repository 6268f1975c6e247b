package io.sluice.columnar.text;

import io.sluice.columnar.ArrayCodec;
import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.TypeKind;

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
}
