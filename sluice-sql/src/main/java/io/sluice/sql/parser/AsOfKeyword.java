package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.grammar.SqlParser;
import io.sluice.sql.parser.grammar.SqlParser.ColumnNameContext;
import io.sluice.sql.parser.grammar.SqlParser.ComparisonContext;
import io.sluice.sql.parser.grammar.SqlParser.JoinContext;
import io.sluice.sql.parser.grammar.SqlParser.NamedTableContext;
import io.sluice.sql.parser.grammar.SqlParser.TableAliasContext;
import io.sluice.sql.parser.grammar.SqlParser.TableContext;
import io.sluice.sql.parser.grammar.SqlParser.TablePrimaryContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the second word of {@code FROM trades asof JOIN prices} is. The grammar takes it for
 * an alias, as PostgreSQL does, and it stays one unless the statement then cannot be valid.
 */
final class AsOfKeyword {
  private static final Set<String> INEQUALITIES = Set.of("<", "<=", ">", ">=");

  private AsOfKeyword() {}

  /**
   * Returns whether {@code join} is an ASOF join. If its keyword was parsed as an alias, this
   * removes the alias from the tree.
   */
  static boolean resolveKeyword(JoinContext join) {
    if (join.ASOF() != null) {
      return true;
    }
    if (join.right == null
        || join.joinType().RIGHT() != null
        || join.joinType().FULL() != null
        || !(findImplicitAlias(join.table(0)) instanceof TableAliasContext alias)
        || (join.expression() != null
            && listNodes(join.expression(), ComparisonContext.class)
                .noneMatch(operator -> INEQUALITIES.contains(operator.getText())))) {
      return false;
    }
    ParseTree root =
        Trees.getAncestors(join).stream().map(ParseTree.class::cast).findFirst().orElse(join);
    if (isQualifier(root, "asof")) {
      return false;
    }
    if (alias.getParent() instanceof NamedTableContext table
        && isOnlyTableInUse(root, table.qualifiedName().getStop().getText())) {
      table.children.remove(alias);
      return true;
    }
    throw new QueryException(
            SqlState.SYNTAX_ERROR,
            "\"asof\" may be a table alias or part of ASOF JOIN; write an alias before ASOF JOIN, or AS asof")
        .withPosition(alias.getStart().getStartIndex() + 1);
  }

  /** Returns the bare alias {@code asof} with which {@code table} ends, or null. */
  private static @Nullable TableAliasContext findImplicitAlias(TableContext table) {
    ParseTree node = table;
    while (node instanceof TableContext || node instanceof TablePrimaryContext) {
      node = node.getChild(node.getChildCount() - 1);
    }
    return node instanceof TableAliasContext alias
            && alias.getChildCount() == 1
            && alias.getStop().getType() == SqlParser.ASOF
        ? alias
        : null;
  }

  /**
   * Returns whether {@code name} qualifies a column, and no other table of the statement has it.
   */
  private static boolean isOnlyTableInUse(ParseTree root, String name) {
    return isQualifier(root, name)
        && listNodes(root, TableAliasContext.class)
            .noneMatch(alias -> alias.identifier().getText().equals(name))
        && listNodes(root, NamedTableContext.class)
            .filter(table ->
                table.getStop() == table.qualifiedName().getStop()
                    && table.qualifiedName().getStop().getText().equals(name))
            .findAny()
            .isEmpty();
  }

  private static boolean isQualifier(ParseTree root, String name) {
    return listNodes(root, ColumnNameContext.class)
        .anyMatch(column ->
            column.getStart() != column.getStop() && column.getStart().getText().equals(name));
  }

  private static <T> Stream<T> listNodes(ParseTree root, Class<T> type) {
    Stream.Builder<T> matches = Stream.builder();
    Deque<ParseTree> pending = new ArrayDeque<>(List.of(root));
    while (pending.poll() instanceof ParseTree node) {
      PlanningBudget.checkDeadline();
      if (type.isInstance(node)) {
        matches.add(type.cast(node));
      }
      for (int index = 0; index < node.getChildCount(); index++) {
        pending.add(node.getChild(index));
      }
    }
    return matches.build();
  }
}
