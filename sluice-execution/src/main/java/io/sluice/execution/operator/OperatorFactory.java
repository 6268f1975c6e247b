package io.sluice.execution.operator;

/**
 * A compiled plan node. It is built once for a cached plan, holds everything that can be derived
 * from the plan alone, and is shared by all executions and threads.
 */
@FunctionalInterface
public interface OperatorFactory {
  /** Creates the operator of one instance. This is cheap and allocates no buffers. */
  Operator createOperator(OperatorContext context);
}
