package io.sluice.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query: a body with the clauses that apply to its whole result. */
public record QueryNode(
    List<NamedQuery> namedQueries,
    QueryBody body,
    List<SortItem> orderBy,
    @Nullable ExpressionNode limit,
    @Nullable ExpressionNode offset,
    boolean withTies,
    int position)
    implements QueryBody {

  /** Returns the query that consists of {@code select} alone. */
  public static QueryNode fromSelect(QueryBody.Select select) {
    return new QueryNode(List.of(), select, List.of(), null, null, false, select.position());
  }

  public QueryNode withBody(QueryBody newBody) {
    return new QueryNode(namedQueries, newBody, orderBy, limit, offset, withTies, position);
  }

  /**
   * One item of a WITH clause.
   *
   * @param recursive whether the clause says RECURSIVE
   * @param materialized whether the item says AS MATERIALIZED
   */
  public record NamedQuery(
      String name,
      List<String> columnNames,
      QueryNode query,
      boolean recursive,
      boolean materialized,
      int position) {}
}
