package io.sluice.execution.operator;

import io.sluice.runtime.error.QueryException;
import org.jspecify.annotations.Nullable;

/** Receives the end of stage instances. */
@FunctionalInterface
public interface InstanceListener {
  /**
   * Called once for each instance, on a compute thread, after all its operators are closed.
   *
   * @param failure null if the instance finished or was cancelled
   */
  void handleInstanceEnd(Driver driver, @Nullable QueryException failure);
}
