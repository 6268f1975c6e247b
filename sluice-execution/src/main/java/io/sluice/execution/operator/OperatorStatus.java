package io.sluice.execution.operator;

/** The result of {@link Operator#advance}, which determines the driver's next call. */
public enum OperatorStatus {
  /** {@link Operator#getOutput} has a batch with at least one row. */
  HAS_OUTPUT,
  /**
   * The operator has no further use for its last input batch, and needs a batch or the end of input
   * {@link Operator#getRequestedInput}. The driver may call {@code advance} again before it
   * supplies either, which is how a waiting operator sees a spill request.
   */
  NEEDS_INPUT,
  /** The operator did some work and has more. The driver calls {@code advance} again. */
  IN_PROGRESS,
  /**
   * The operator has registered its waker for an event; see {@link OperatorContext#blockOn}. The
   * driver calls {@code advance} again after any wake-up, possibly before that event.
   */
  BLOCKED,
  /** There is no further output. The driver closes the operator and everything below it. */
  FINISHED
}
