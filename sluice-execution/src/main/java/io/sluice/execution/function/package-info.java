/**
 * Scalar and set-returning functions, operators and casts.
 *
 * <p>{@link io.sluice.execution.function.FunctionCatalog} resolves overloads for the binder and for
 * the expression compiler. A frequent function is a {@link io.sluice.execution.function.Kernel}
 * with its own loop over a batch; any other is a {@link io.sluice.execution.function.RowFunction}
 * of a few lines.
 */
package io.sluice.execution.function;
