package io.sluice.bench.load;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Decides whether answers are correct. Several threads call it. */
@FunctionalInterface
public interface AnswerChecker {
  /** Describes what is wrong with {@code answer}, or returns null if it is correct. */
  @Nullable String findDifference(Answer answer) throws SQLException;

  /** Prints what the checks have measured besides correctness. */
  default void printSummary() {}
}
