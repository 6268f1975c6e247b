/** The sets that pass each value of a DISTINCT call on once for each group. */
package io.sluice.execution.aggregate.distinct;
