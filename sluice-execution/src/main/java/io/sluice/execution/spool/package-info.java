/**
 * Evaluates a subplan once for several consumers. Each writer instance buffers its rows, and the
 * readers with the same partition index, which run on the same node, start when it has finished.
 * The writer spills instead of waiting for a reader, so a spool cannot close a cycle of waits.
 */
package io.sluice.execution.spool;
