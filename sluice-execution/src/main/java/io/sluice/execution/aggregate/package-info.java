/**
 * Grouped aggregation.
 *
 * <p>An {@link io.sluice.execution.aggregate.AggregationTable} assigns a group id to each row, and
 * one {@link io.sluice.execution.aggregate.call.Aggregator} per call folds the rows into per-group
 * state. Every state is exact or canonical, so results do not depend on partitioning, arrival order
 * or spilling.
 */
package io.sluice.execution.aggregate;
