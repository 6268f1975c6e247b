/** The assignment of rows to groups. */
package io.sluice.execution.aggregate.grouping;
