package io.sluice.sql.logical;

import io.sluice.plan.Expression.ColumnReference;

/** A column and the expression, aggregate or window function that defines it. */
public record Assignment<T>(ColumnReference column, T value) {}
