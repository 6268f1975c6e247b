package io.sluice.columnar.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of a valid JSON object without its values: a sequence of literals with values between
 * them. Nested objects are part of the literals. A document that has the same literals and valid
 * values is valid and has the same keys, so matching it needs neither tokens nor key comparisons.
 */
final class JsonTemplate {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_LITERAL_COUNT = 256;

  private final List<Literal> literals = new ArrayList<>();

  /** The end of the last literal or value in the document that the template is created from. */
  private int position;

  /**
   * @param start the position in the document that the template was created from
   * @param valueDepth the nesting depth of the value that follows, or 0 if none does
   */
  private record Literal(byte[] text, int length, int start, int valueDepth) {}

  /** A position in a document, as an offset from the start of a literal. */
  record Anchor(int literalIndex, int offset) {}

  private JsonTemplate(int start) {
    this.position = start;
  }

  /**
   * Returns the template of the valid document {@code data[start, end)} if it is a small object.
   */
  static @Nullable JsonTemplate tryCreate(byte[] data, int start, int end) {
    if (new JsonScanner().openDocument(data, start, end) != '{') {
      return null;
    }
    JsonTemplate template = new JsonTemplate(start);
    template.addMembers(data, start, end, 1);
    template.addLiterals(data, end, 0);
    return template.literals.size() < MAX_LITERAL_COUNT ? template : null;
  }

  int getLiteralCount() {
    return literals.size();
  }

  /** Advances {@code cursors} over a literal and over any value that follows it. */
  void matchLiteral(int index, JsonCursors cursors) {
    Literal literal = literals.get(index);
    cursors.matchText(literal.text(), literal.length());
    if (literal.valueDepth() > 0) {
      cursors.skipValues(literal.valueDepth());
    }
  }

  /** Returns the anchor of a position of the original document that is not inside a value. */
  Anchor findAnchor(int originalPosition) {
    int index = literals.size() - 1;
    while (literals.get(index).start() > originalPosition) {
      index--;
    }
    return new Anchor(index, originalPosition - literals.get(index).start());
  }

  private void addMembers(byte[] data, int start, int end, int depth) {
    JsonScanner members = new JsonScanner();
    members.openDocument(data, start, end);
    while (literals.size() < MAX_LITERAL_COUNT && members.advanceItem()) {
      if (data[members.getValueStart()] == '{' && depth < MAX_DEPTH) {
        addMembers(data, members.getValueStart(), members.getValueEnd(), depth + 1);
      } else {
        addLiterals(data, members.getValueStart(), depth);
        position = members.getValueEnd();
      }
    }
  }

  private void addLiterals(byte[] data, int end, int valueDepth) {
    while (position < end && literals.size() < MAX_LITERAL_COUNT) {
      int literalEnd = Math.min(end, position + JsonCursors.MAX_TEXT_LENGTH);
      literals.add(
          new Literal(
              Arrays.copyOfRange(data, position, position + JsonCursors.MAX_TEXT_LENGTH),
              literalEnd - position,
              position,
              literalEnd == end ? valueDepth : 0));
      position = literalEnd;
    }
  }
}
