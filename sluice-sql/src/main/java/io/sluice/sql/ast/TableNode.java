package io.sluice.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface TableNode {
  int position();

  record Alias(String name, List<String> columnNames) {}

  record NamedTable(List<String> parts, @Nullable Alias alias, int position) implements TableNode {}

  record DerivedTable(QueryNode query, boolean lateral, @Nullable Alias alias, int position)
      implements TableNode {}

  /**
   * {@code columnTypes} has the types of a column definition list, whose names {@code alias} has.
   */
  record TableFunction(
      ExpressionNode.FunctionCall call,
      boolean withOrdinality,
      List<TypeName> columnTypes,
      @Nullable Alias alias,
      int position)
      implements TableNode {}

  /** A parenthesized join with an alias, which hides the names inside it. */
  record AliasedJoin(TableNode join, Alias alias, int position) implements TableNode {}

  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /** A join. CROSS JOIN is an inner join with no condition and no columns. */
  record Join(
      JoinKind kind,
      TableNode left,
      TableNode right,
      @Nullable ExpressionNode condition,
      List<String> usingColumns,
      boolean natural,
      boolean asOf,
      int position)
      implements TableNode {}
}
