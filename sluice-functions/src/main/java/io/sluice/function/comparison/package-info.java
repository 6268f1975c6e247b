/** Comparisons, membership tests and the normal forms of keys. */
package io.sluice.function.comparison;
