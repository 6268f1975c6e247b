/** Aggregates that need all rows of a group: collections and ordered-set functions. */
package io.sluice.execution.aggregate.holistic;
