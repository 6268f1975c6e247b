/**
 * The relational algebra between the binder and the optimizer. A column is a {@link
 * io.sluice.plan.Expression.ColumnReference} whose index is unique in the query, and exactly one
 * node defines it.
 */
package io.sluice.sql.logical;
