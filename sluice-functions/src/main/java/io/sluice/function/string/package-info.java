/** String functions, pattern matching and encodings. */
package io.sluice.function.string;
