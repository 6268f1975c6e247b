package io.sluice.function.regex;

import io.sluice.columnar.text.Utf8;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
  /** Returns whether this node or one below it satisfies {@code test}. */
  default boolean anyMatch(Predicate<RegexNode> test) {
    return test.test(this) || listChildren().stream().anyMatch(child -> child.anyMatch(test));
  }

  /** In PostgreSQL the first quantifier decides whether a node's match is longest or shortest. */
  default boolean isGreedy() {
    return findGreediness().orElse(true);
  }

  private Optional<Boolean> findGreediness() {
    return switch (this) {
      case Alternatives _ -> Optional.of(true);
      case Repetition repetition when repetition.maximum() == 0 -> Optional.empty();
      case Repetition repetition when !repetition.fixed() -> Optional.of(repetition.greedy());
      default ->
          listChildren().stream().flatMap(child -> child.findGreediness().stream()).findFirst();
    };
  }

  private List<RegexNode> listChildren() {
    return switch (this) {
      case Sequence sequence -> sequence.items();
      case Alternatives alternatives -> alternatives.branches();
      case Repetition repetition -> List.of(repetition.operand());
      case Group group -> List.of(group.content());
      default -> List.of();
    };
  }

  /**
   * One character of a set. {@code codePoints} lists the members of a literal, and is otherwise
   * empty.
   */
  record Characters(IntPredicate members, List<Integer> codePoints) implements RegexNode {
    Characters(IntPredicate members) {
      this(members, List.of());
    }

    /** Returns whether {@code other} is a literal that this set does not match. */
    boolean excludes(Characters other) {
      return !other.codePoints.isEmpty() && other.codePoints.stream().noneMatch(members::test);
    }
  }

  record Sequence(List<RegexNode> items) implements RegexNode {}

  record Alternatives(List<RegexNode> branches) implements RegexNode {}

  /**
   * A quantified operand. A {@code maximum} of -1 means no limit. A {@code fixed} one has a single
   * count, and so no preference of its own.
   */
  record Repetition(RegexNode operand, int minimum, int maximum, boolean greedy, boolean fixed)
      implements RegexNode {}

  /** A capturing group; they are numbered from 1. */
  record Group(int number, RegexNode content) implements RegexNode {}

  /** A condition on the characters around a position. */
  enum Assertion implements RegexNode {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_START,
    WORD_END,
    WORD_BOUNDARY,
    NOT_WORD_BOUNDARY;

    /** Stands for the character before the text and after it. */
    static final int NO_CHARACTER = -1;

    static boolean isWordCharacter(int character) {
      return character == '_' || Character.isLetterOrDigit(character);
    }

    /** Tests the byte {@code offset} within the UTF-8 text {@code data[start, end)}. */
    boolean holdsAt(byte[] data, int start, int end, int offset) {
      int previous =
          offset == start
              ? NO_CHARACTER
              : Utf8.decodeCharacter(
                  data, Utf8.skipCharactersBackward(data, start, offset, 1), end);
      return holdsBetween(
          previous, offset == end ? NO_CHARACTER : Utf8.decodeCharacter(data, offset, end));
    }

    boolean holdsBetween(int previous, int next) {
      return switch (this) {
        case TEXT_START -> previous == NO_CHARACTER;
        case TEXT_END -> next == NO_CHARACTER;
        case LINE_START -> previous == NO_CHARACTER || previous == '\n';
        case LINE_END -> next == NO_CHARACTER || next == '\n';
        case WORD_START -> !isWordCharacter(previous) && isWordCharacter(next);
        case WORD_END -> isWordCharacter(previous) && !isWordCharacter(next);
        case WORD_BOUNDARY -> isWordCharacter(previous) != isWordCharacter(next);
        case NOT_WORD_BOUNDARY -> isWordCharacter(previous) == isWordCharacter(next);
      };
    }
  }
}
