/**
 * Reuse of exact partial results between queries.
 *
 * <p>A <em>fragment</em> is an aggregation with the operators between it and one of its scans.
 * Those operators treat each scanned row on its own, so the aggregation's state over a
 * <em>span</em>, an aligned range of rows of an immutable segment, depends only on the span and on
 * the {@link io.sluice.execution.reuse.FragmentKey}. Segments are sorted by time, so a window of
 * time is a few spans and two short edges, and its bounds are not part of any key.
 *
 * <p>{@link io.sluice.execution.reuse.SpanPlanner} takes the spans that have repeated out of the
 * scan. {@link io.sluice.execution.reuse.ReusingAggregateOperator} finds or builds their states and
 * merges them, and the plan's own operators then read the remaining rows. No state is ever invalid:
 * different rows have different keys.
 */
package io.sluice.execution.reuse;
