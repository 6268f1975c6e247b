package io.sluice.function.jsonpath;

import io.sluice.function.regex.Regex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a path. Each node gives a sequence of JSON items. */
sealed interface PathNode {
  /** The items {@code $}, {@code @} and {@code last}. */
  enum Context implements PathNode {
    ROOT,
    CURRENT,
    LAST
  }

  record Literal(Object item) implements PathNode {}

  record Variable(String name) implements PathNode {}

  record Sign(boolean negative, PathNode operand) implements PathNode {}

  record Arithmetic(char operator, PathNode left, PathNode right) implements PathNode {}

  /** Applies {@code accessor} to each item of {@code input}. */
  record Access(PathNode input, Accessor accessor) implements PathNode {}

  /** A step from one item to any number of them. */
  sealed interface Accessor {}

  /** The member with {@code key}, or all members if that is null. */
  record Members(@Nullable String key) implements Accessor {}

  /** The elements in {@code ranges}, or all elements if there are none. */
  record Elements(List<Range> ranges) implements Accessor {}

  /** The indexes from {@code first} to {@code last}, or only the first if that is null. */
  record Range(PathNode first, @Nullable PathNode last) {}

  /** {@code .**}, where the level {@code last} is {@link Integer#MAX_VALUE}. */
  record Descendants(int minLevel, int maxLevel) implements Accessor {}

  record Filter(Condition condition) implements Accessor {}

  record Method(ItemMethod method) implements Accessor {}

  /** A node that is true, false or unknown. */
  sealed interface Condition extends PathNode {}

  /** A comparison operator, or {@code starts} for {@code starts with}. */
  record Comparison(String operator, PathNode left, PathNode right) implements Condition {}

  record RegexMatch(PathNode operand, Regex regex) implements Condition {}

  record Logical(boolean conjunction, Condition left, Condition right) implements Condition {}

  record Not(Condition operand) implements Condition {}

  record IsUnknown(Condition operand) implements Condition {}

  record Exists(PathNode operand) implements Condition {}
}
