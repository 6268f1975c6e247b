package io.sluice.plan;

/**
 * A link from a join's build keys to a scan in its probe input, within one stage. The scan may drop
 * rows whose value is not among the keys, and is correct without doing so.
 *
 * @param filterId the same in the join and in the scan, and unique in the plan
 * @param index in a scan, the position in its columns. In a join, the position in its keys followed
 *     by the conjuncts of its condition. Such a conjunct is an inequality between the scanned
 *     column and right values, whose extreme bounds the scan
 */
public record RuntimeFilter(int filterId, int index) {}
