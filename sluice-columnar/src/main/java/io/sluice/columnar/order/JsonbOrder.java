package io.sluice.columnar.order;

import io.sluice.columnar.text.JsonScanner;
import io.sluice.columnar.text.JsonTree;
import io.sluice.columnar.text.TextBuffer;
import io.sluice.columnar.text.TextParser;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** PostgreSQL's order and equality of jsonb values, which are in their canonical text. */
public final class JsonbOrder {
  private JsonbOrder() {}

  /** Compares {@code left[leftStart, leftEnd)} with {@code right[rightStart, rightEnd)}. */
  public static int compareDocuments(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    if (Arrays.equals(left, leftStart, leftEnd, right, rightStart, rightEnd)) {
      return 0;
    }
    Cursor leftRoot = new Cursor(left, leftStart, leftEnd);
    Cursor rightRoot = new Cursor(right, rightStart, rightEnd);
    // At the top level only, an empty array precedes every other value.
    int order = Boolean.compare(rightRoot.isEmptyArray(), leftRoot.isEmptyArray());
    if (order == 0) {
      order = Integer.compare(leftRoot.getTypeRank(), rightRoot.getTypeRank());
    }
    // Nothing follows a root, so a long document is not read beyond the items of a short one.
    return order != 0
        ? order
        : leftRoot.isAtContainer()
            ? compareItems(leftRoot, rightRoot)
            : compareValues(leftRoot, rightRoot);
  }

  /**
   * Appends {@code data[start, end)} without trailing zeros in fractions, so that equal values have
   * equal bytes.
   */
  public static void appendKey(byte[] data, int start, int end, TextBuffer target) {
    int copiedEnd = start;
    boolean inString = false;
    int index = start;
    while (index < end) {
      byte character = data[index++];
      if (character == '"') {
        inString = !inString;
      } else if (character == '\\') {
        index++;
      } else if (character == '.' && !inString) {
        int significantEnd = index - 1;
        while (index < end && TextParser.isDigit((char) data[index])) {
          significantEnd = data[index++] == '0' ? significantEnd : index;
        }
        target.appendBytes(data, copiedEnd, significantEnd - copiedEnd);
        copiedEnd = index;
      }
    }
    target.appendBytes(data, copiedEnd, end - copiedEnd);
  }

  /** Compares the next values, and moves both cursors past them. It reads each byte once. */
  private static int compareValues(Cursor left, Cursor right) {
    int order = Integer.compare(left.getTypeRank(), right.getTypeRank());
    if (order == 0 && left.isAtContainer()) {
      order = compareItems(left, right);
      left.leaveContainer();
      right.leaveContainer();
      return order;
    }
    int leftStart = left.skipValue();
    int rightStart = right.skipValue();
    if (order != 0
        || Arrays.equals(
            left.data, leftStart, left.position, right.data, rightStart, right.position)) {
      return order;
    }
    if (left.data[leftStart] != '"') {
      return left.parseNumber(leftStart).compareTo(right.parseNumber(rightStart));
    }
    return JsonScanner.hasEscape(left.data, leftStart, left.position)
            || JsonScanner.hasEscape(right.data, rightStart, right.position)
        ? Arrays.compareUnsigned(left.decodeString(leftStart), right.decodeString(rightStart))
        : Arrays.compareUnsigned(
            left.data,
            leftStart + 1,
            left.position - 1,
            right.data,
            rightStart + 1,
            right.position - 1);
  }

  /**
   * The container with fewer items comes first. The keys and values of an object alternate. The
   * cursors stay within their containers.
   */
  private static int compareItems(Cursor left, Cursor right) {
    left.position++;
    right.position++;
    int order = 0;
    while (left.findItem() && right.findItem()) {
      if (order == 0) {
        order = compareValues(left, right);
      } else {
        left.skipValue();
        right.skipValue();
      }
    }
    int lengthOrder = Boolean.compare(left.findItem(), right.findItem());
    return lengthOrder != 0 ? lengthOrder : order;
  }

  /** Reads a document in place, so that a comparison needs no memory for large documents. */
  private static final class Cursor {
    final byte[] data;
    final int end;
    final JsonScanner strings = new JsonScanner();
    int position;

    Cursor(byte[] data, int start, int end) {
      this.data = data;
      this.position = start;
      this.end = end;
    }

    boolean isEmptyArray() {
      return end - position == 2 && data[position] == '[';
    }

    boolean isAtContainer() {
      return data[position] == '[' || data[position] == '{';
    }

    int getTypeRank() {
      return switch (data[position]) {
        case 'n' -> 0;
        case '"' -> 1;
        case 'f' -> 3;
        case 't' -> 4;
        case '[' -> 5;
        case '{' -> 6;
        default -> 2;
      };
    }

    /** Moves to the next key or value of the current container, or returns false at its end. */
    boolean findItem() {
      while (isSeparator(data[position])) {
        position++;
      }
      return !isClosingBracket(data[position]);
    }

    void leaveContainer() {
      while (findItem()) {
        skipValue();
      }
      position++;
    }

    /** Moves past the next value, and returns its start. */
    int skipValue() {
      int start = position;
      if (isAtContainer()) {
        position++;
        leaveContainer();
      } else if (data[start] == '"') {
        position = strings.findStringEnd(data, start, end);
      } else {
        do {
          position++;
        } while (position < end
            && !isSeparator(data[position])
            && !isClosingBracket(data[position]));
      }
      return start;
    }

    /** Returns the UTF-8 bytes of the string from {@code start} to the cursor. */
    byte[] decodeString(int start) {
      return JsonTree.parseStoredString(data, start, position - start)
          .getBytes(StandardCharsets.UTF_8);
    }

    BigDecimal parseNumber(int start) {
      return new BigDecimal(new String(data, start, position - start, StandardCharsets.US_ASCII));
    }

    private static boolean isSeparator(byte character) {
      return character == ' ' || character == ',' || character == ':';
    }

    private static boolean isClosingBracket(byte character) {
      return character == ']' || character == '}';
    }
  }
}
