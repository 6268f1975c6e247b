package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.parser.grammar.SqlParser;
import io.sluice.sql.parser.grammar.SqlParser.ColumnNameContext;
import io.sluice.sql.parser.grammar.SqlParser.ComparisonContext;
import io.sluice.sql.parser.grammar.SqlParser.IdentifierContext;
import io.sluice.sql.parser.grammar.SqlParser.JoinContext;
import io.sluice.sql.parser.grammar.SqlParser.NamedTableContext;
import io.sluice.sql.parser.grammar.SqlParser.QualifiedNameContext;
import io.sluice.sql.parser.grammar.SqlParser.SelectContext;
import io.sluice.sql.parser.grammar.SqlParser.TableAliasContext;
import io.sluice.sql.parser.grammar.SqlParser.TableContext;
import io.sluice.sql.parser.grammar.SqlParser.TablePrimaryContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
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
    if (listQualifiedColumns(root, "asof").findAny().isPresent()) {
      return false;
    }
    if (alias.getParent() instanceof NamedTableContext table && hasUnmatchedQualifier(table)) {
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

  /** Returns whether the query of {@code table} has a qualifier that can denote no other table. */
  private static boolean hasUnmatchedQualifier(NamedTableContext table) {
    String name = table.qualifiedName().getStop().getText();
    return listQualifiedColumns(listEnclosingSelects(table).getLast(), name)
        .anyMatch(column ->
            listEnclosingSelects(column).stream()
                .flatMap(select -> select.table().stream())
                .noneMatch(item -> definesName(item, name)));
  }

  /** Returns whether {@code node}, a part of a FROM clause, has a table called {@code name}. */
  private static boolean definesName(ParserRuleContext node, String name) {
    PlanningBudget.checkDeadline();
    if (node.getRuleContext(TableAliasContext.class, 0) instanceof TableAliasContext alias) {
      return alias.identifier().getText().equals(name);
    }
    if (node.getRuleContext(QualifiedNameContext.class, 0) instanceof QualifiedNameContext table) {
      return table.getStop().getText().equals(name)
          || node.getRuleContexts(IdentifierContext.class).stream()
              .anyMatch(alias -> alias.getText().equals(name));
    }
    return node.getRuleContexts(ParserRuleContext.class).stream()
        .filter(child -> child instanceof TableContext || child instanceof TablePrimaryContext)
        .anyMatch(child -> definesName(child, name));
  }

  /** Returns the SELECTs around {@code node}, the outermost first. */
  private static List<SelectContext> listEnclosingSelects(ParseTree node) {
    return Trees.getAncestors(node).stream()
        .filter(SelectContext.class::isInstance)
        .map(SelectContext.class::cast)
        .toList();
  }

  private static Stream<ColumnNameContext> listQualifiedColumns(ParseTree root, String name) {
    return listNodes(root, ColumnNameContext.class)
        .filter(column ->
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
