package io.sluice.sql.ast;

/** What a statement returns: its rows, its plan, or its plan with the statistics of a run. */
public enum ExplainMode {
  NONE,
  PLAN,
  ANALYZE
}
