package io.sluice.columnar.text;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** PostgreSQL's order and equality of jsonb values, which are in their canonical text. */
public final class JsonbOrder {
  private JsonbOrder() {}

  /** Compares {@code left[leftStart, leftEnd)} with {@code right[rightStart, rightEnd)}. */
  public static int compareDocuments(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    if (Arrays.equals(left, leftStart, leftEnd, right, rightStart, rightEnd)) {
      return 0;
    }
    if (isPlainString(left, leftStart, leftEnd) && isPlainString(right, rightStart, rightEnd)) {
      return Arrays.compareUnsigned(left, leftStart, leftEnd - 1, right, rightStart, rightEnd - 1);
    }
    Object leftTree = JsonTree.parseJson(left, leftStart, leftEnd - leftStart);
    Object rightTree = JsonTree.parseJson(right, rightStart, rightEnd - rightStart);
    // At the top level only, an empty array precedes every other value.
    int order = Boolean.compare(rightTree.equals(List.of()), leftTree.equals(List.of()));
    return order != 0 ? order : compareNodes(leftTree, rightTree);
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

  private static boolean isPlainString(byte[] data, int start, int end) {
    return data[start] == '"' && !JsonScanner.hasEscape(data, start, end);
  }

  private static int compareNodes(Object left, Object right) {
    int order = Integer.compare(getTypeRank(left), getTypeRank(right));
    return order != 0
        ? order
        : switch (left) {
          case String text ->
              Arrays.compareUnsigned(
                  text.getBytes(StandardCharsets.UTF_8),
                  ((String) right).getBytes(StandardCharsets.UTF_8));
          case BigDecimal number -> number.compareTo((BigDecimal) right);
          case Boolean value -> value.compareTo((Boolean) right);
          case List<?> elements -> compareItems(elements, (List<?>) right);
          case Map<?, ?> members ->
              compareItems(members.entrySet(), ((Map<?, ?>) right).entrySet());
          case Map.Entry<?, ?> member ->
              compareItems(listParts(member), listParts((Map.Entry<?, ?>) right));
          default -> 0;
        };
  }

  /** The container with fewer items comes first. */
  private static int compareItems(Collection<?> left, Collection<?> right) {
    int order = Integer.compare(left.size(), right.size());
    Iterator<?> rightItems = right.iterator();
    for (Iterator<?> leftItems = left.iterator(); order == 0 && leftItems.hasNext(); ) {
      order = compareNodes(leftItems.next(), rightItems.next());
    }
    return order;
  }

  private static List<Object> listParts(Map.Entry<?, ?> member) {
    return List.of(member.getKey(), member.getValue());
  }

  private static int getTypeRank(Object node) {
    return switch (node) {
      case String _ -> 1;
      case BigDecimal _ -> 2;
      case Boolean _ -> 3;
      case List<?> _ -> 4;
      case Map<?, ?> _ -> 5;
      default -> 0;
    };
  }
}
