package io.sluice.execution.window;

/** Computes the results of one call, for one block after the other. */
interface WindowFunction {
  /**
   * Appends results for as long as {@code target} {@linkplain WindowResults#needsResult needs one}.
   * Returns false if it must suspend for the reason that the {@link WindowBuffer} gives; the caller
   * then repeats the call later with the same arguments.
   */
  boolean appendResults(WindowBlock block, WindowResults target);

  /** Returns the first row that the function may read for the rows after {@code block}. */
  long getFirstNeededRow(WindowBlock block);

  default void close() {}
}
