/** The states of aggregates that can be merged, exactly and in any order. */
package io.sluice.execution.aggregate.accumulator;
