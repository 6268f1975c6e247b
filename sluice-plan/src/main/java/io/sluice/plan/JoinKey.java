package io.sluice.plan;

/**
 * One equality of a join. Both columns have the same layout, and equal values have equal bits.
 *
 * @param nullsMatch whether NULL matches NULL, as in IS NOT DISTINCT FROM
 */
public record JoinKey(int leftIndex, int rightIndex, boolean nullsMatch) {}
