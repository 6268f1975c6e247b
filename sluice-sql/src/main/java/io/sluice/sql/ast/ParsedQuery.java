package io.sluice.sql.ast;

/** A query with its EXPLAIN prefix. */
public record ParsedQuery(QueryNode query, ExplainMode explainMode) {}
