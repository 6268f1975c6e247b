package io.sluice.sql.ast;

import org.jspecify.annotations.Nullable;

/** A query with the options of its EXPLAIN prefix, if it has one. */
public record ParsedQuery(QueryNode query, @Nullable ExplainOptions explain) {}
