/** Aggregation in arrays that the codes of the keys index directly. */
package io.sluice.execution.aggregate.dense;
