/**
 * Moves rows between the stages of a query.
 *
 * <p>The instances of a stage on one node share one output and, for each of their exchange inputs,
 * one inbox. Buffers, streams and messages therefore grow with nodes and threads, not partitions.
 * Batches for the same node pass by reference; the others travel as frames of a credit stream.
 */
package io.sluice.execution.exchange;
