/**
 * Resolves the names and types of a syntax tree by PostgreSQL's rules and builds its logical plan.
 *
 * <p>Literals and session values become parameters, so that one plan serves every statement of the
 * same shape. Where a decision depends on a literal's value, {@code ParameterTable} records that
 * literal as pinned.
 *
 * <p>Binding an expression never changes the plan. A subquery, aggregate, window function or
 * set-returning function binds to a fresh column, and the node that defines the column is added
 * when {@code SelectBinder} reaches its phase of evaluation.
 */
package io.sluice.sql.binder;
