package io.sluice.bench.workload;

import java.util.Map;

/** A query with values for its placeholders. */
public record Request(QueryTemplate query, int bindingIndex, Map<String, String> binding) {
  public String renderSql() {
    return query.sql().renderText(binding);
  }
}
