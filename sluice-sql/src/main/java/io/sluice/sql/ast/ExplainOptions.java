package io.sluice.sql.ast;

/**
 * The options of EXPLAIN that change its result.
 *
 * @param isAnalyzed whether the query runs, so that the plan has its measurements
 * @param showsCosts whether the plan has the estimates of the result
 */
public record ExplainOptions(boolean isAnalyzed, boolean isJson, boolean showsCosts) {}
