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
    Node leftRoot = new Node(left, leftStart, leftEnd);
    Node rightRoot = new Node(right, rightStart, rightEnd);
    // At the top level only, an empty array precedes every other value.
    int order = Boolean.compare(rightRoot.isEmptyArray(), leftRoot.isEmptyArray());
    return order != 0 ? order : compareNodes(leftRoot, rightRoot);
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

  private static int compareNodes(Node left, Node right) {
    if (Arrays.equals(left.data, left.start, left.end, right.data, right.start, right.end)) {
      return 0;
    }
    int order = Integer.compare(left.getTypeRank(), right.getTypeRank());
    if (order != 0) {
      return order;
    }
    return switch (left.data[left.start]) {
      case '"' -> compareStrings(left.decodeString(), right.decodeString());
      case '[', '{' -> compareItems(left, right);
      default -> left.parseNumber().compareTo(right.parseNumber());
    };
  }

  private static int compareStrings(Node left, Node right) {
    return Arrays.compareUnsigned(
        left.data, left.start, left.end, right.data, right.start, right.end);
  }

  /** The container with fewer items comes first. */
  private static int compareItems(Node left, Node right) {
    JsonScanner leftItems = left.openItems();
    JsonScanner rightItems = right.openItems();
    int order = 0;
    while (leftItems.advanceItem()) {
      if (!rightItems.advanceItem()) {
        return 1;
      }
      if (order == 0 && left.data[left.start] == '{') {
        order = compareNodes(left.getKey(leftItems), right.getKey(rightItems));
      }
      if (order == 0) {
        order = compareNodes(left.getValue(leftItems), right.getValue(rightItems));
      }
    }
    return rightItems.advanceItem() ? -1 : order;
  }

  /** A value that is read in place, so that a comparison needs no memory for large documents. */
  private record Node(byte[] data, int start, int end) {
    boolean isEmptyArray() {
      return end - start == 2 && data[start] == '[';
    }

    int getTypeRank() {
      return switch (data[start]) {
        case 'n' -> 0;
        case '"' -> 1;
        case 'f' -> 3;
        case 't' -> 4;
        case '[' -> 5;
        case '{' -> 6;
        default -> 2;
      };
    }

    /** Returns the bytes of a string's characters. */
    Node decodeString() {
      if (!JsonScanner.hasEscape(data, start, end)) {
        return new Node(data, start + 1, end - 1);
      }
      byte[] bytes =
          JsonTree.parseStoredString(data, start, end - start).getBytes(StandardCharsets.UTF_8);
      return new Node(bytes, 0, bytes.length);
    }

    BigDecimal parseNumber() {
      return new BigDecimal(new String(data, start, end - start, StandardCharsets.US_ASCII));
    }

    JsonScanner openItems() {
      JsonScanner scanner = new JsonScanner();
      scanner.openDocument(data, start, end);
      return scanner;
    }

    Node getKey(JsonScanner items) {
      return new Node(data, items.getKeyStart(), items.getKeyEnd());
    }

    Node getValue(JsonScanner items) {
      return new Node(data, items.getValueStart(), items.getValueEnd());
    }
  }
}
