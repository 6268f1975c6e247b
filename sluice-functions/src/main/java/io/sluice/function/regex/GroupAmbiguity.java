package io.sluice.function.regex;

import io.sluice.function.regex.RegexNode.Alternatives;
import io.sluice.function.regex.RegexNode.Assertion;
import io.sluice.function.regex.RegexNode.Characters;
import io.sluice.function.regex.RegexNode.Group;
import io.sluice.function.regex.RegexNode.Repetition;
import io.sluice.function.regex.RegexNode.Sequence;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Recognizes the patterns whose groups need no {@link GroupResolver}, because backtracking tries
 * the ends of each part in the order of PostgreSQL's preference. The tests are sufficient, not
 * necessary.
 */
final class GroupAmbiguity {
  /** Bounds the pairs of branches that are compared. */
  private static final int MAX_BRANCH_COUNT = 32;

  private GroupAmbiguity() {}

  static boolean needsResolver(RegexNode pattern) {
    return GroupResolver.hasGroup(pattern)
        && !GroupResolver.mergeItems(listItems(pattern)).stream()
            .allMatch(part -> !GroupResolver.hasMixedPreferences(part) && isMonotone(part));
  }

  /** Returns whether backtracking finds the preferred end of {@code node} first. */
  private static boolean isMonotone(RegexNode node) {
    return hasOneEnd(node)
        || switch (node) {
          case Group group -> isMonotone(group.content());
          case Repetition repetition ->
              requiresCharacter(repetition.operand())
                  && (repetition.maximum() == 1
                      ? isMonotone(repetition.operand())
                      : hasOneEnd(repetition.operand()));
          case Sequence(List<RegexNode> items) -> {
            List<RegexNode> remainder = items.subList(countDeterminedItems(items), items.size());
            yield remainder.stream().allMatch(GroupAmbiguity::repeatsOnlyCharacters)
                || (isMonotone(remainder.getFirst())
                    && remainder.stream()
                        .skip(1)
                        .allMatch(item -> item instanceof Characters || item instanceof Assertion));
          }
          default -> false;
        };
  }

  private static boolean repeatsOnlyCharacters(RegexNode pattern) {
    return !pattern.anyMatch(node ->
        node instanceof Alternatives
            || (node instanceof Repetition repetition
                && !(repetition.operand() instanceof Characters)));
  }

  /** Returns whether {@code node} matches in at most one way from any position. */
  private static boolean hasOneEnd(RegexNode node) {
    return switch (node) {
      case Group group -> hasOneEnd(group.content());
      case Repetition repetition ->
          repetition.minimum() == repetition.maximum() && hasOneEnd(repetition.operand());
      case Sequence(List<RegexNode> items) -> countDeterminedItems(items) == items.size();
      case Alternatives(List<RegexNode> branches) ->
          branches.size() <= MAX_BRANCH_COUNT
              && !GroupResolver.hasGroup(node)
              && IntStream.range(0, branches.size())
                  .allMatch(index ->
                      hasOneEnd(branches.get(index))
                          && branches.stream()
                              .limit(index)
                              .allMatch(earlier -> areExclusive(earlier, branches.get(index))));
      default -> true;
    };
  }

  /** Counts the leading items with one end, or whose end the next character determines. */
  private static int countDeterminedItems(List<RegexNode> items) {
    int count = 0;
    while (count < items.size()
        && (hasOneEnd(items.get(count))
            || (count + 1 < items.size()
                && items.get(count) instanceof Repetition repetition
                && repetition.operand() instanceof Characters
                && areExclusive(repetition.operand(), items.get(count + 1))))) {
      count++;
    }
    return count;
  }

  /** Returns whether the leading characters of two nodes cannot match the same text. */
  private static boolean areExclusive(RegexNode left, RegexNode right) {
    Iterator<RegexNode> rightItems = listItems(right).iterator();
    for (RegexNode leftItem : listItems(left)) {
      if (!rightItems.hasNext()
          || !(leftItem instanceof Characters first)
          || !(rightItems.next() instanceof Characters second)) {
        return false;
      }
      if (first.excludes(second) || second.excludes(first)) {
        return true;
      }
    }
    return false;
  }

  private static boolean requiresCharacter(RegexNode node) {
    return switch (node) {
      case Group group -> requiresCharacter(group.content());
      case Repetition repetition ->
          repetition.minimum() > 0 && requiresCharacter(repetition.operand());
      case Sequence(List<RegexNode> items) ->
          items.stream().anyMatch(GroupAmbiguity::requiresCharacter);
      case Alternatives(List<RegexNode> branches) ->
          branches.stream().allMatch(GroupAmbiguity::requiresCharacter);
      default -> node instanceof Characters;
    };
  }

  private static List<RegexNode> listItems(RegexNode node) {
    return node instanceof Sequence(List<RegexNode> items) ? items : List.of(node);
  }
}
