package io.sluice.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query that produces rows. */
public sealed interface QueryBody
    permits QueryNode, QueryBody.Select, QueryBody.Values, QueryBody.SetOperation {
  int position();

  /**
   * A SELECT block.
   *
   * @param groupingSets GROUP BY with ROLLUP, CUBE and GROUPING SETS expanded: empty without the
   *     clause, and one set for a plain list of expressions
   * @param distinctSets whether the clause is GROUP BY DISTINCT
   */
  record Select(
      boolean distinct,
      List<ExpressionNode> distinctOn,
      List<SelectItem> items,
      List<TableNode> from,
      @Nullable ExpressionNode where,
      List<List<ExpressionNode>> groupingSets,
      boolean distinctSets,
      @Nullable ExpressionNode having,
      Map<String, WindowNode> windows,
      @Nullable ExpressionNode qualify,
      int position)
      implements QueryBody {
    /** Creates a block without QUALIFY. */
    public Select(
        boolean distinct,
        List<ExpressionNode> distinctOn,
        List<SelectItem> items,
        List<TableNode> from,
        @Nullable ExpressionNode where,
        List<List<ExpressionNode>> groupingSets,
        boolean distinctSets,
        @Nullable ExpressionNode having,
        Map<String, WindowNode> windows,
        int position) {
      this(
          distinct,
          distinctOn,
          items,
          from,
          where,
          groupingSets,
          distinctSets,
          having,
          windows,
          null,
          position);
    }

    public Select withItems(List<SelectItem> newItems) {
      return new Select(
          distinct,
          distinctOn,
          newItems,
          from,
          where,
          groupingSets,
          distinctSets,
          having,
          windows,
          qualify,
          position);
    }

    /** Creates {@code SELECT * FROM tables}. */
    public static Select createSelectAll(List<TableNode> tables, int position) {
      List<SelectItem> items =
          List.of(new SelectItem(new ExpressionNode.Star(List.of(), position), null));
      return new Select(
          false, List.of(), items, tables, null, List.of(), false, null, Map.of(), position);
    }
  }

  record SelectItem(ExpressionNode expression, @Nullable String alias) {}

  record Values(List<List<ExpressionNode>> rows, int position) implements QueryBody {}

  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** A set operation. A chain of equal UNIONs is one node; the others have two operands. */
  record SetOperation(SetOperator operator, boolean all, List<QueryBody> operands, int position)
      implements QueryBody {}
}
