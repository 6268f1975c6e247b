package io.sluice.sql.ast;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares syntax trees without regard to where they are in the text. */
public final class SyntaxEquality {
  private SyntaxEquality() {}

  public static boolean isEquivalent(@Nullable Object left, @Nullable Object right) {
    return left instanceof ExpressionNode.Literal literal
        ? right instanceof ExpressionNode.Literal other
            && literal.numeric() == other.numeric()
            && literal.text().equals(other.text())
        : compareChildren(left, right, SyntaxEquality::isEquivalent);
  }

  /** Returns whether two nodes have the same class, and their children satisfy {@code test}. */
  public static boolean compareChildren(
      @Nullable Object left,
      @Nullable Object right,
      BiPredicate<@Nullable Object, @Nullable Object> test) {
    return switch (left) {
      case Record node ->
          right != null
              && node.getClass() == right.getClass()
              && compareComponents(node, right, test);
      case List<?> list ->
          right instanceof List<?> other
              && list.size() == other.size()
              && IntStream.range(0, list.size())
                  .allMatch(index -> test.test(list.get(index), other.get(index)));
      case Map<?, ?> map ->
          right instanceof Map<?, ?> other
              && map.size() == other.size()
              && map.entrySet().stream()
                  .allMatch(entry -> test.test(entry.getValue(), other.get(entry.getKey())));
      case null, default -> Objects.equals(left, right);
    };
  }

  private static boolean compareComponents(
      Record left, Object right, BiPredicate<@Nullable Object, @Nullable Object> test) {
    try {
      for (RecordComponent component : left.getClass().getRecordComponents()) {
        if (!component.getName().equals("position")
            && !test.test(
                component.getAccessor().invoke(left), component.getAccessor().invoke(right))) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read the components of " + left.getClass(), e);
    }
  }
}
