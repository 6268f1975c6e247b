/**
 * Batches on local disk, for operators whose state exceeds memory.
 *
 * <p>A {@link io.sluice.execution.spill.SpillFile} holds any number of runs, each a sequence of
 * checksummed batches. Writes and reads happen on the I/O executor and wake the operator's driver.
 */
package io.sluice.execution.spill;
