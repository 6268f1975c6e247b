package io.sluice.execution.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** A PostgreSQL regular expression, translated for RE2/J, which matches in linear time. */
final class Regex {
  /** Bounds the compiled program, in which a counted repetition copies its operand. */
  private static final int MAX_PROGRAM_SIZE = 20_000;

  /**
   * The states of a program that are active at once in one step of {@link Invocation#chargeWork}.
   */
  private static final int STATES_PER_STEP = 4;

  private final Pattern pattern;
  private final long programSize;
  private final boolean global;

  /** Compiles {@code source} with PostgreSQL's single-letter {@code flags}. */
  Regex(String source, String flags) {
    RegexTranslator translator = new RegexTranslator(source);
    int options = translator.isGreedy() ? Pattern.LONGEST_MATCH | Pattern.DOTALL : Pattern.DOTALL;
    for (int index = 0; index < flags.length(); index++) {
      char flag = flags.charAt(index);
      options =
          switch (flag) {
            case 'g', 't' -> options;
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 'n', 'm' -> (options | Pattern.MULTILINE) & ~Pattern.DOTALL;
            case 's' -> (options | Pattern.DOTALL) & ~Pattern.MULTILINE;
            case 'p' -> options & ~Pattern.DOTALL & ~Pattern.MULTILINE;
            case 'w' -> options | Pattern.DOTALL | Pattern.MULTILINE;
            case 'b', 'e', 'q', 'x' ->
                throw QueryException.createUnsupported("regular expression option " + flag);
            default ->
                throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid regular expression option: \"" + flag + "\"");
          };
    }
    programSize = translator.getProgramSize();
    if (programSize > MAX_PROGRAM_SIZE) {
      throw createSyntaxError(
          "program_size=%d exceeds the limit of %d".formatted(programSize, MAX_PROGRAM_SIZE));
    }
    try {
      pattern = Pattern.compile(translator.getTranslation(), options);
    } catch (PatternSyntaxException exception) {
      throw createSyntaxError(exception.getDescription());
    }
    global = flags.contains("g");
  }

  static QueryException createSyntaxError(String detail) {
    return new QueryException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + detail);
  }

  /** Returns whether the flags ask for all matches. */
  boolean isGlobal() {
    return global;
  }

  /** Returns whether the expression matches within argument 0. */
  boolean matchesArgument(Row row) {
    return createMatcher(row).find();
  }

  /** Returns a matcher over argument 0, and charges one pass over it. */
  Matcher createMatcher(Row row) {
    row.getCall().chargeWork(row.getLength(0) * (1 + programSize / STATES_PER_STEP));
    return pattern.matcher(row.getText(0));
  }
}
