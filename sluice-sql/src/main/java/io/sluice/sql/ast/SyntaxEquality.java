package io.sluice.sql.ast;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares syntax trees without regard to where they are in the text. */
public final class SyntaxEquality {
  private SyntaxEquality() {}

  public static boolean isEquivalent(@Nullable Object left, @Nullable Object right) {
    return switch (left) {
      case ExpressionNode.Literal literal ->
          right instanceof ExpressionNode.Literal other
              && literal.numeric() == other.numeric()
              && literal.text().equals(other.text());
      case Record node ->
          right != null
              && node.getClass() == right.getClass()
              && hasEquivalentComponents(node, right);
      case List<?> list ->
          right instanceof List<?> other
              && list.size() == other.size()
              && IntStream.range(0, list.size())
                  .allMatch(index -> isEquivalent(list.get(index), other.get(index)));
      case Map<?, ?> map ->
          right instanceof Map<?, ?> other
              && map.size() == other.size()
              && map.entrySet().stream()
                  .allMatch(entry -> isEquivalent(entry.getValue(), other.get(entry.getKey())));
      case null, default -> Objects.equals(left, right);
    };
  }

  private static boolean hasEquivalentComponents(Record left, Object right) {
    try {
      for (RecordComponent component : left.getClass().getRecordComponents()) {
        if (!component.getName().equals("position")
            && !isEquivalent(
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
