package io.sluice.execution.operator;

import io.sluice.columnar.Batch;

/**
 * One node in the operator tree of a stage instance. At most one thread calls an operator at a
 * time, and no method blocks that thread. An operator that has seen no rows holds no buffers.
 *
 * <p>A source implements neither {@link #addInput} nor {@link #finishInput}, and a sink does not
 * implement {@link #getOutput}.
 */
public interface Operator {
  /** Does a bounded amount of work, about 100 microseconds at most. */
  OperatorStatus advance();

  /** After NEEDS_INPUT, returns the position of the input that the operator needs. */
  default int getRequestedInput() {
    return 0;
  }

  /**
   * After NEEDS_INPUT, supplies a batch with at least one row. Unless that is the only one, the
   * decoded strings have at most {@link WideBatchSplitter#MAX_DECODED_BYTES}. The operator may
   * process it now or in {@link #advance}. It must not modify the batch, which stays valid until
   * the next NEEDS_INPUT.
   */
  default void addInput(Batch input) {
    throw new IllegalStateException(getClass().getSimpleName() + " has no input");
  }

  /**
   * Returns false if the operator references the dictionaries of its input only while their
   * producer does, so that it needs no {@link InputDictionaries}.
   */
  default boolean retainsDictionaries() {
    return true;
  }

  /** After NEEDS_INPUT, reports that the requested input has ended. */
  default void finishInput() {
    throw new IllegalStateException(getClass().getSimpleName() + " has no input");
  }

  /**
   * After HAS_OUTPUT, returns a batch of at most {@link Batch#MAX_ROW_COUNT} rows. It stays valid
   * until the next {@link #advance}, and may share vectors with the input.
   */
  default Batch getOutput() {
    throw new IllegalStateException(getClass().getSimpleName() + " has no output");
  }

  /**
   * Does a bounded part of a spill that the pool has requested, while an operator above is blocked.
   * The last output stays valid. Returns false if there is nothing to do until the next wake-up.
   */
  default boolean advanceIdleSpill() {
    return false;
  }

  /**
   * Releases memory, files and streams. Called exactly once, in any state: after FINISHED, when the
   * consumer needs no more rows, or after a failure or cancellation.
   */
  default void close() {}
}
