/**
 * WITH RECURSIVE. One operator buffers its inputs and runs a fresh operator tree for each
 * iteration, one bounded step for each of its own.
 */
package io.sluice.execution.recursion;
