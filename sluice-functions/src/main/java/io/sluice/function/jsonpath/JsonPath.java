package io.sluice.function.jsonpath;

import io.sluice.function.regex.Regex;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A compiled path. Not thread-safe. */
public final class JsonPath {
  /** Counts what an evaluation uses, and may throw to end it. */
  public interface Budget {
    /** Counts steps of about 10 ns. */
    void chargeWork(long stepCount);

    /** Reserves memory until the evaluation ends. */
    void reserveBytes(long byteCount);
  }

  private final boolean strict;
  private final PathNode root;

  /** Parses {@code source}; {@code regexCompiler} receives a pattern and PostgreSQL's flags. */
  public JsonPath(String source, BiFunction<String, String, Regex> regexCompiler) {
    PathParser parser = new PathParser(source, regexCompiler);
    strict = parser.parseMode();
    root = parser.parsePath();
  }

  /** Returns whether the path gives an item, or null if {@code silent} has suppressed an error. */
  public @Nullable Boolean hasItem(
      Object document, Map<?, ?> variables, boolean silent, Budget budget) {
    return runEvaluation(
        silent,
        () -> new PathEvaluator(strict, document, variables, budget).testRoot(root, silent));
  }

  /**
   * Passes the items to {@code sink} until that returns true.
   *
   * @return false if {@code silent} has suppressed an error, which also ends the items
   */
  public boolean selectItems(
      Object document, Map<?, ?> variables, boolean silent, Budget budget, Predicate<Object> sink) {
    return runEvaluation(
            silent,
            () -> {
              new PathEvaluator(strict, document, variables, budget)
                  .evaluateRoot(root, silent, sink);
              return true;
            })
        != null;
  }

  private static @Nullable Boolean runEvaluation(boolean silent, Supplier<Boolean> evaluation) {
    try {
      return evaluation.get();
    } catch (ItemException exception) {
      if (!silent) {
        throw exception.createQueryException();
      }
      return null;
    }
  }
}
