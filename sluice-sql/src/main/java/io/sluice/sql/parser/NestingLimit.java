package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;

/** The limits on nesting, which bound the stacks of the planner and of the workers. */
public enum NestingLimit {
  /** A chain of AND or OR needs a pair for each term if a query builder combines terms pairwise. */
  PARENTHESES("parentheses", 5_000),
  EXPRESSIONS("expressions", 1_000),
  QUERIES("joins and queries", 200),

  /**
   * The parser's left-recursive rules, of which a level of the limits above takes about three. This
   * stops the parser before it makes the rest of its thread's stack resident.
   */
  SYNTAX("syntax rules", 25_000);

  private final String subject;
  private final int maxDepth;

  NestingLimit(String subject, int maxDepth) {
    this.subject = subject;
    this.maxDepth = maxDepth;
  }

  /** Fails if a construct at {@code position} is nested more than this limit allows. */
  public void checkDepth(int depth, int position) {
    if (depth > maxDepth) {
      throw new QueryException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "%s are nested deeper than the limit of %d levels".formatted(subject, maxDepth))
          .withPosition(position);
    }
  }
}
