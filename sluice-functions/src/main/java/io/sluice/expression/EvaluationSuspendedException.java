package io.sluice.expression;

/** Ends a step between two calls of one row. Evaluating that row again continues from there. */
public final class EvaluationSuspendedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  EvaluationSuspendedException() {
    super(null, null, false, false);
  }
}
