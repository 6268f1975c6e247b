/**
 * The operator contract, and the driver that runs the operator tree of one stage instance.
 *
 * <p>Operators never call each other and never yield. Each reports its state from {@link
 * io.sluice.execution.operator.Operator#advance}, and the {@link
 * io.sluice.execution.operator.Driver} decides what runs next.
 */
package io.sluice.execution.operator;
