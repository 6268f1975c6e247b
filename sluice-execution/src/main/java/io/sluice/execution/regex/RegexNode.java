package io.sluice.execution.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
  /** One character of a set. */
  record Characters(IntPredicate members) implements RegexNode {}

  record Sequence(List<RegexNode> items) implements RegexNode {}

  record Alternatives(List<RegexNode> branches) implements RegexNode {}

  /** A quantified operand. A {@code maximum} of -1 means no limit. */
  record Repetition(RegexNode operand, int minimum, int maximum, boolean greedy)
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
