/** Exact decimal arithmetic on unscaled 64-bit and 128-bit values, and its result types. */
package io.sluice.columnar.decimal;
