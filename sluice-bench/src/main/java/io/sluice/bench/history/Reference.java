package io.sluice.bench.history;

import io.sluice.bench.result.QueryResult;

/**
 * A statement with its correct result.
 *
 * @param ordered whether the order of the rows is defined
 */
public record Reference(String name, String sql, boolean ordered, QueryResult result) {}
