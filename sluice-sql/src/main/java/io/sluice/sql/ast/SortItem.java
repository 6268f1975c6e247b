package io.sluice.sql.ast;

/** One ORDER BY item, with the default order of nulls already applied. */
public record SortItem(ExpressionNode expression, boolean descending, boolean nullsFirst) {}
