/**
 * Scalar and set-returning functions, operators and casts.
 *
 * <p>{@link io.sluice.function.FunctionCatalog} resolves overloads for the binder and for the
 * expression compiler. A frequent function is a {@link io.sluice.function.kernel.Kernel} with its
 * own loop over a batch; any other is a {@link io.sluice.function.kernel.RowFunction} of a few
 * lines.
 */
package io.sluice.function;
