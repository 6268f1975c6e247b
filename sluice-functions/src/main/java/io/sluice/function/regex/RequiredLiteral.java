package io.sluice.function.regex;

import io.sluice.function.kernel.ByteSearcher;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that every match contains. Searching them reads eight positions at a time, where the
 * automaton reads one.
 *
 * @param isPrefix whether every match begins with them
 */
record RequiredLiteral(ByteSearcher searcher, boolean isPrefix) {
  /** A shorter literal occurs in most texts. */
  private static final int MIN_LENGTH = 3;

  /** Returns the first literal of {@code root} that is long enough, or null. */
  static @Nullable RequiredLiteral findLiteral(RegexNode root) {
    List<RegexNode> items = listItems(root).toList();
    for (int start = 0; start < items.size(); start++) {
      byte[] bytes = new byte[Long.BYTES];
      int length = 0;
      while (length < bytes.length
          && start + length < items.size()
          && items.get(start + length) instanceof RegexNode.Characters(_, List<Integer> codePoints)
          && codePoints.size() == 1
          && codePoints.getFirst() <= Byte.MAX_VALUE) {
        bytes[length++] = codePoints.getFirst().byteValue();
      }
      if (length >= MIN_LENGTH) {
        return new RequiredLiteral(new ByteSearcher(Arrays.copyOf(bytes, length)), start == 0);
      }
    }
    return null;
  }

  /**
   * Returns the offset before which no match in {@code data[start, end)} begins, or -1 if there is
   * no match.
   */
  int findEarliestStart(byte[] data, int start, int end) {
    int offset = searcher.findFirst(data, start, end);
    return offset < 0 || isPrefix ? offset : start;
  }

  private static Stream<RegexNode> listItems(RegexNode node) {
    return switch (node) {
      case RegexNode.Sequence sequence ->
          sequence.items().stream().flatMap(RequiredLiteral::listItems);
      case RegexNode.Group group -> listItems(group.content());
      default -> Stream.of(node);
    };
  }
}
