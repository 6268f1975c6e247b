/**
 * Types, vectors and batches.
 *
 * <p>Every SQL type is stored in one of three {@link io.sluice.columnar.Layout layouts}, so code
 * that only moves, hashes or stores values has three cases. Vectors carry no type: the plan does.
 */
package io.sluice.columnar;
