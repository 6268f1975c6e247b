/** Arithmetic, mathematical functions and number templates. */
package io.sluice.function.number;
