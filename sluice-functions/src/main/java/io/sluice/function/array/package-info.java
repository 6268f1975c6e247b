/** Array functions and series. */
package io.sluice.function.array;
