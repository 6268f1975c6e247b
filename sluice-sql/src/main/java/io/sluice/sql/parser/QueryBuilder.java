package io.sluice.sql.parser;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.QueryBody;
import io.sluice.sql.ast.QueryBody.SelectItem;
import io.sluice.sql.ast.QueryBody.SetOperator;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.QueryNode.NamedQuery;
import io.sluice.sql.ast.TableNode;
import io.sluice.sql.ast.TableNode.JoinKind;
import io.sluice.sql.ast.WindowNode;
import io.sluice.sql.parser.grammar.SqlParser;
import io.sluice.sql.parser.grammar.SqlParser.*;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Converts the parse tree of a query, and limits the depth of the resulting syntax tree. */
final class QueryBuilder {
  private final ExpressionBuilder expressions = new ExpressionBuilder(this);
  private int depth;

  QueryNode buildQuery(QueryContext context) {
    int position = findPosition(context);
    if (context.FOR() != null) {
      throw createUnsupported("row locking", context.FOR().getSymbol());
    }
    List<NamedQuery> namedQueries = new ArrayList<>();
    for (NamedQueryContext named : context.namedQuery()) {
      if (!named.searchOrCycle().isEmpty()) {
        throw createUnsupported("SEARCH or CYCLE", named.searchOrCycle(0).getStart());
      }
      namedQueries.add(
          new NamedQuery(
              named.identifier().getText(),
              Identifiers.listNames(named.identifierList()),
              buildNested(named, () -> buildQuery(named.query())),
              context.RECURSIVE() != null,
              named.MATERIALIZED() != null && named.NOT() == null,
              findPosition(named)));
    }
    LimitContext limit = context.limit();
    return mergeClauses(
        new QueryNode(
            namedQueries,
            buildBody(context.queryBody()),
            ItemReferences.markSortItems(
                expressions.buildSortItems(context.orderBy()), context.orderBy()),
            limit == null ? null : buildLimit(limit),
            context.offset() == null ? null : expressions.visit(context.offset().expression()),
            limit != null && limit.TIES() != null,
            position));
  }

  /** Runs {@code builder} one nesting level deeper. */
  private <T> T buildNested(ParserRuleContext context, Supplier<T> builder) {
    NestingLimit.QUERIES.checkDepth(++depth, findPosition(context));
    T result = builder.get();
    depth--;
    return result;
  }

  static int findPosition(ParserRuleContext context) {
    return findPosition(context.getStart());
  }

  static int findPosition(Token token) {
    return token.getStartIndex() + 1;
  }

  static int parseInteger(Token token) {
    try {
      return Integer.parseInt(token.getText().replace("$", ""));
    } catch (NumberFormatException e) {
      throw new QueryException(
              SqlState.SYNTAX_ERROR, "expected an integer instead of " + token.getText(), e)
          .withPosition(findPosition(token));
    }
  }

  static QueryException createUnsupported(String featureName, Token token) {
    return QueryException.createUnsupported(featureName).withPosition(findPosition(token));
  }

  /**
   * As in PostgreSQL, the clauses around a parenthesized query belong to that query. PostgreSQL
   * refuses a clause that both have; here the inner query then runs first.
   */
  private static QueryNode mergeClauses(QueryNode outer) {
    if (!(outer.body() instanceof QueryNode inner) || repeatsClause(outer, inner)) {
      return outer;
    }
    return new QueryNode(
        outer.namedQueries().isEmpty() ? inner.namedQueries() : outer.namedQueries(),
        inner.body(),
        outer.orderBy().isEmpty() ? inner.orderBy() : outer.orderBy(),
        outer.limit() == null ? inner.limit() : outer.limit(),
        outer.offset() == null ? inner.offset() : outer.offset(),
        // In PostgreSQL, an outer OFFSET also replaces WITH TIES.
        (outer.limit() == null && outer.offset() == null) ? inner.withTies() : outer.withTies(),
        outer.position());
  }

  /** An inner ORDER BY without a row limit has no effect, so an outer one can replace it. */
  private static boolean repeatsClause(QueryNode outer, QueryNode inner) {
    boolean hasRowLimit = inner.limit() != null || inner.offset() != null;
    return (!outer.namedQueries().isEmpty() && !inner.namedQueries().isEmpty())
        || (!outer.orderBy().isEmpty() && !inner.orderBy().isEmpty() && hasRowLimit)
        || (outer.limit() != null && inner.limit() != null)
        || (outer.offset() != null && inner.offset() != null);
  }

  private @Nullable ExpressionNode buildLimit(LimitContext context) {
    if (context.FETCH() == null) {
      return expressions.buildOptional(context.expression());
    }
    return context.primary() == null
        ? new Literal("1", true, Literal.SYNTHETIC, findPosition(context))
        : expressions.visit(context.primary());
  }

  private QueryBody buildBody(QueryBodyContext body) {
    return buildNested(
        body,
        () ->
            switch (body) {
              case SelectContext select -> buildSelect(select);
              case ValuesContext values ->
                  new QueryBody.Values(
                      values.expressionList().stream().map(expressions::buildList).toList(),
                      findPosition(values));
              case TableQueryContext table -> buildTableQuery(table);
              case NestedQueryContext nested -> buildQuery(nested.query());
              default -> buildSetOperation((SetOperationContext) body);
            });
  }

  private QueryBody buildSetOperation(SetOperationContext context) {
    SetOperator operator =
        SetOperator.valueOf(SqlParser.VOCABULARY.getSymbolicName(context.operator.getType()));
    boolean all = context.ALL() != null;
    List<QueryBody> operands = new ArrayList<>();
    SetOperationContext current = context;
    operands.add(buildBody(current.queryBody(1)));
    while (operator == SetOperator.UNION
        && current.queryBody(0) instanceof SetOperationContext left
        && left.UNION() != null
        && (left.ALL() != null) == all) {
      current = left;
      operands.add(buildBody(current.queryBody(1)));
    }
    operands.add(buildBody(current.queryBody(0)));
    return new QueryBody.SetOperation(
        operator, all, List.copyOf(operands.reversed()), findPosition(context.operator));
  }

  private static QueryBody buildTableQuery(TableQueryContext context) {
    int position = findPosition(context.qualifiedName());
    TableNode table =
        new TableNode.NamedTable(Identifiers.listParts(context.qualifiedName()), null, position);
    return QueryBody.Select.createSelectAll(List.of(table), position);
  }

  private QueryBody buildSelect(SelectContext context) {
    if (context.INTO() != null) {
      throw createUnsupported("SELECT INTO", context.INTO().getSymbol());
    }
    rejectAmbiguousQualify(context);
    Map<String, WindowNode> windows = new LinkedHashMap<>();
    for (NamedWindowContext named : context.namedWindow()) {
      String name = named.identifier().getText();
      if (windows.put(name, expressions.buildWindow(named.window())) != null) {
        throw new QueryException(
                SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined")
            .withPosition(findPosition(named));
      }
    }
    return new QueryBody.Select(
        context.distinct != null && context.distinctOn == null,
        ItemReferences.markKeys(expressions.buildList(context.distinctOn), context.distinctOn),
        context.selectItem().stream().map(this::buildSelectItem).toList(),
        context.table().stream().map(this::buildTable).toList(),
        expressions.buildOptional(context.where),
        new GroupingSetBuilder(expressions).buildSets(context),
        context.groupQuantifier != null && context.groupQuantifier.getType() == SqlParser.DISTINCT,
        expressions.buildOptional(context.having),
        windows,
        expressions.buildOptional(context.qualify),
        findPosition(context));
  }

  /** The grammar takes a final {@code QUALIFY (name)} for an alias with a list of one column. */
  private static void rejectAmbiguousQualify(SelectContext context) {
    ParseTree node = context;
    while (node instanceof SelectContext
        || node instanceof TableContext
        || node instanceof TablePrimaryContext) {
      node = node.getChild(node.getChildCount() - 1);
    }
    if (node instanceof TableAliasContext alias
        && alias.getStart().getType() == SqlParser.QUALIFY
        && Identifiers.listNames(alias.identifierList()).size() == 1) {
      throw new QueryException(
              SqlState.SYNTAX_ERROR,
              "\"qualify (%s)\" may be a QUALIFY clause or a table alias with a column name; omit the parentheses, or write AS qualify"
                  .formatted(alias.identifierList().identifier(0).getText()))
          .withPosition(findPosition(alias));
    }
  }

  private SelectItem buildSelectItem(SelectItemContext context) {
    if (context.expression() == null) {
      return new SelectItem(new ExpressionNode.Star(List.of(), findPosition(context)), null);
    }
    return new SelectItem(
        expressions.visit(context.expression()),
        context.getChildCount() > 1 ? context.getStop().getText() : null);
  }

  private TableNode buildTable(TableContext table) {
    return table instanceof JoinContext join
        ? buildNested(join, () -> buildJoin(join))
        : buildTablePrimary(((SingleTableContext) table).tablePrimary());
  }

  private TableNode buildJoin(JoinContext context) {
    if (context.AS() != null) {
      throw createUnsupported("an alias of USING", context.AS().getSymbol());
    }
    JoinKind kind =
        switch (context.joinType() == null ? "" : context.joinType().getText()) {
          case "left", "leftouter" -> JoinKind.LEFT;
          case "right", "rightouter" -> JoinKind.RIGHT;
          case "full", "fullouter" -> JoinKind.FULL;
          default -> JoinKind.INNER;
        };
    boolean isAsOf = AsOfKeyword.resolveKeyword(context);
    return new TableNode.Join(
        kind,
        buildTable(context.table(0)),
        context.right == null
            ? buildTablePrimary(context.tablePrimary())
            : buildTable(context.right),
        expressions.buildOptional(context.expression()),
        Identifiers.listNames(context.identifierList()),
        context.NATURAL() != null,
        isAsOf,
        findPosition(context.JOIN().getSymbol()));
  }

  private TableNode buildTablePrimary(TablePrimaryContext primary) {
    int position = findPosition(primary);
    TableAliasContext aliasContext = primary.getRuleContext(TableAliasContext.class, 0);
    TableNode.Alias alias =
        aliasContext == null
            ? null
            : new TableNode.Alias(
                aliasContext.identifier().getText(),
                Identifiers.listNames(aliasContext.identifierList()));
    return switch (primary) {
      case NamedTableContext named when named.tableSample() != null -> buildSample(named, alias);
      case RowsFromContext _ -> throw createUnsupported("ROWS FROM", primary.getStart());
      case TableFunctionContext function when !function.columnDefinition().isEmpty() ->
          new TableNode.TableFunction(
              buildCall(function),
              function.ORDINALITY() != null,
              function.columnDefinition().stream()
                  .map(column -> TypeBuilder.buildType(column.dataType()))
                  .toList(),
              new TableNode.Alias(
                  function.identifier() == null
                      ? buildCall(function).name()
                      : function.identifier().getText(),
                  function.columnDefinition().stream()
                      .map(column -> column.identifier().getText())
                      .toList()),
              position);
      case NamedTableContext named ->
          new TableNode.NamedTable(Identifiers.listParts(named.qualifiedName()), alias, position);
      case DerivedTableContext derived ->
          new TableNode.DerivedTable(
              buildQuery(derived.query()), derived.LATERAL() != null, alias, position);
      case TableFunctionContext function ->
          new TableNode.TableFunction(
              buildCall(function), function.ORDINALITY() != null, List.of(), alias, position);
      default -> {
        TableNode table = buildTable(((NestedTableContext) primary).table());
        yield alias == null ? table : new TableNode.AliasedJoin(table, alias, position);
      }
    };
  }

  private ExpressionNode.FunctionCall buildCall(TableFunctionContext function) {
    return new ExpressionNode.FunctionCall(
        function.CURRENT_SCHEMA() != null
            ? "current_schema"
            : ExpressionBuilder.buildSystemName(function.qualifiedName()),
        expressions.buildList(function.expressionList()),
        findPosition(function));
  }

  /** Both methods keep each row independently, which is a valid result of SYSTEM too. */
  private TableNode buildSample(NamedTableContext named, TableNode.@Nullable Alias alias) {
    TableSampleContext sample = named.tableSample();
    if (sample.IDENTIFIER() != null
        || !Set.of("bernoulli", "system").contains(sample.identifier().getText())) {
      throw createUnsupported(
          "TABLESAMPLE with REPEATABLE or another method than BERNOULLI and SYSTEM",
          sample.getStart());
    }
    int position = findPosition(named);
    List<String> parts = Identifiers.listParts(named.qualifiedName());
    ExpressionNode draw =
        new ExpressionNode.OperatorCall(
            "*",
            List.of(
                new ExpressionNode.FunctionCall("random", List.of(), position),
                new Literal("100", true, Literal.SYNTHETIC, position)),
            position);
    QueryBody.Select select =
        new QueryBody.Select(
            false,
            List.of(),
            List.of(new SelectItem(new ExpressionNode.Star(List.of(), position), null)),
            List.of(new TableNode.NamedTable(parts, null, position)),
            new ExpressionNode.OperatorCall(
                "<", List.of(draw, expressions.visit(sample.expression(0))), position),
            List.of(),
            false,
            null,
            Map.of(),
            position);
    return new TableNode.DerivedTable(
        QueryNode.fromSelect(select),
        false,
        alias != null ? alias : new TableNode.Alias(parts.getLast(), List.of()),
        position);
  }
}
