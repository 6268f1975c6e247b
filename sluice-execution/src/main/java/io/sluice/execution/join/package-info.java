/**
 * Hash, range and nested-loop joins.
 *
 * <p>The right input is collected in a {@code JoinTable} and indexed afterwards, when its size and
 * the bounds of its keys are known. Every index leads from a left row to a chain of right rows, so
 * one {@code Prober} implements all join types over all indexes. A right input that exceeds memory
 * is partitioned to disk and joined by {@code SpilledJoin}.
 */
package io.sluice.execution.join;
