package io.sluice.sql.parser;

import static io.sluice.sql.parser.QueryBuilder.createUnsupported;
import static io.sluice.sql.parser.QueryBuilder.findPosition;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.ExpressionNode.*;
import io.sluice.sql.ast.ExpressionNode.ArrayConstructor;
import io.sluice.sql.ast.ExpressionNode.Between;
import io.sluice.sql.ast.ExpressionNode.BooleanLiteral;
import io.sluice.sql.ast.ExpressionNode.BooleanTest;
import io.sluice.sql.ast.ExpressionNode.CallModifiers;
import io.sluice.sql.ast.ExpressionNode.Case;
import io.sluice.sql.ast.ExpressionNode.Cast;
import io.sluice.sql.ast.ExpressionNode.ColumnName;
import io.sluice.sql.ast.ExpressionNode.DistinctTest;
import io.sluice.sql.ast.ExpressionNode.FieldAccess;
import io.sluice.sql.ast.ExpressionNode.FunctionCall;
import io.sluice.sql.ast.ExpressionNode.InList;
import io.sluice.sql.ast.ExpressionNode.Literal;
import io.sluice.sql.ast.ExpressionNode.Logical;
import io.sluice.sql.ast.ExpressionNode.NamedArgument;
import io.sluice.sql.ast.ExpressionNode.Not;
import io.sluice.sql.ast.ExpressionNode.NullLiteral;
import io.sluice.sql.ast.ExpressionNode.NullTest;
import io.sluice.sql.ast.ExpressionNode.OperatorCall;
import io.sluice.sql.ast.ExpressionNode.Placeholder;
import io.sluice.sql.ast.ExpressionNode.QuantifiedArray;
import io.sluice.sql.ast.ExpressionNode.QuantifiedSubquery;
import io.sluice.sql.ast.ExpressionNode.Row;
import io.sluice.sql.ast.ExpressionNode.Slice;
import io.sluice.sql.ast.ExpressionNode.Star;
import io.sluice.sql.ast.ExpressionNode.Subquery;
import io.sluice.sql.ast.ExpressionNode.Subscript;
import io.sluice.sql.ast.ExpressionNode.WhenClause;
import io.sluice.sql.ast.SortItem;
import io.sluice.sql.ast.TypeName;
import io.sluice.sql.ast.WindowNode;
import io.sluice.sql.ast.WindowNode.BoundKind;
import io.sluice.sql.parser.grammar.SqlBaseVisitor;
import io.sluice.sql.parser.grammar.SqlParser;
import io.sluice.sql.parser.grammar.SqlParser.*;
import io.sluice.sql.parser.grammar.SqlParser.QualifiedNameContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Converts the parse tree of an expression. */
final class ExpressionBuilder extends SqlBaseVisitor<ExpressionNode> {
  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("default", "C", "POSIX", "ucs_basic");

  private final QueryBuilder queries;
  private final CollationCheck collationCheck = new CollationCheck();
  private int depth;

  ExpressionBuilder(QueryBuilder queries) {
    this.queries = queries;
  }

  /** Returns the name of a function, type or collation without its system schema. */
  static String buildSystemName(QualifiedNameContext context) {
    List<String> parts = Identifiers.listParts(context);
    boolean qualified =
        parts.size() == 2 && Set.of("pg_catalog", "information_schema").contains(parts.getFirst());
    return qualified ? parts.getLast() : String.join(".", parts);
  }

  @Override
  public ExpressionNode visit(ParseTree tree) {
    ParserRuleContext context = skipParentheses((ParserRuleContext) tree);
    if (context.getChildCount() == 1) {
      return context.accept(this);
    }
    NestingLimit.EXPRESSIONS.checkDepth(++depth, findPosition(context));
    ExpressionNode node = context.accept(this);
    depth--;
    return node;
  }

  /**
   * Returns the content of the parentheses that only enclose an expression, or else {@code
   * context}.
   */
  static ParserRuleContext skipParentheses(ParserRuleContext context) {
    ParserRuleContext current = context;
    while (true) {
      switch (current) {
        case PredicatedContext predicated when predicated.predicate() == null ->
            current = predicated.operand();
        case PrimaryOperandContext operand -> current = operand.primary();
        case ParenthesizedContext group
            when group.label().isEmpty() && group.expressionList().getChildCount() == 1 ->
            current = group.expressionList().expression(0);
        default -> {
          return current;
        }
      }
    }
  }

  @Nullable ExpressionNode buildOptional(@Nullable ExpressionContext context) {
    return context == null ? null : visit(context);
  }

  List<ExpressionNode> buildList(@Nullable ExpressionListContext context) {
    if (context == null) {
      return List.of();
    }
    return context.getChild(0).getPayload() instanceof ScannedToken list
        ? list.getElements()
        : visitAll(context.expression());
  }

  List<SortItem> buildSortItems(@Nullable OrderByContext context) {
    List<SortItem> items = new ArrayList<>();
    for (SortItemContext item : context == null ? List.<SortItemContext>of() : context.sortItem()) {
      String operator = item.comparison() == null ? "<" : item.comparison().getText();
      if (!operator.equals("<") && !operator.equals(">")) {
        throw createUnsupported("ORDER BY USING " + operator, item.comparison().getStart());
      }
      boolean descending = item.DESC() != null || operator.equals(">");
      boolean nullsFirst = item.NULLS() == null ? descending : item.FIRST() != null;
      if (item.expression() instanceof PredicatedContext operand
          && operand.predicate() == null
          && operand.operand() instanceof CollateContext collate
          && buildSystemName(collate.qualifiedName()).matches("unicode|.+-x-icu")) {
        if (item.getParent().getParent() instanceof FunctionCallContext call
            && call.withinGroup != null) {
          throw createUnsupported(
              "an ICU collation in WITHIN GROUP", collate.COLLATE().getSymbol());
        }
        buildCollatedKeys(collate)
            .forEach(key -> items.add(new SortItem(key, descending, nullsFirst)));
        continue;
      }
      // A row is never null, and its fields sort with the default order of nulls.
      ExpressionNode key = visit(item.expression());
      for (ExpressionNode field : Row.listFields(key)) {
        items.add(new SortItem(field, descending, key instanceof Row ? descending : nullsFirst));
      }
    }
    return items;
  }

  WindowNode buildWindow(WindowContext context) {
    return new WindowNode(
        context.identifier() == null ? null : context.identifier().getText(),
        buildList(context.expressionList()).stream()
            .flatMap(key -> Row.listFields(key).stream())
            .toList(),
        buildSortItems(context.orderBy()),
        context.frame() == null ? null : buildFrame(context.frame()),
        findPosition(context));
  }

  @Override
  public ExpressionNode visitPredicated(PredicatedContext context) {
    ExpressionNode left = visit(context.operand());
    PredicateContext predicate = context.predicate();
    int position = findPosition(predicate);
    boolean negated = predicate.getStart().getType() == SqlParser.NOT;
    if (predicate instanceof QuantifiedOperatorContext quantified) {
      String symbol =
          quantified.operatorName() != null
              ? buildSymbol(quantified.operatorName())
              : (negated ? "!" : "") + (quantified.LIKE() != null ? "~~" : "~~*");
      return buildQuantified(left, symbol, quantified.quantifier(), position);
    }
    ExpressionNode test =
        switch (predicate) {
          case BetweenContext between ->
              new Between(
                  left,
                  visit(between.operand(0)),
                  visit(between.operand(1)),
                  between.SYMMETRIC() != null,
                  position);
          case InContext in when in.query() != null ->
              new QuantifiedSubquery(left, "=", false, queries.buildQuery(in.query()), position);
          case InContext in -> new InList(left, buildList(in.expressionList()), position);
          case PatternMatchContext match -> buildPatternMatch(left, match);
          default ->
              new OperatorCall(
                  "overlaps",
                  List.of(left, visit(((OverlapsContext) predicate).operand())),
                  position);
        };
    return negateIf(negated, test);
  }

  @Override
  public ExpressionNode visitQuantifiedComparison(QuantifiedComparisonContext context) {
    return buildQuantified(
        visit(context.expression()),
        normalizeSymbol(context.comparison().getText()),
        context.quantifier(),
        findPosition(context.comparison()));
  }

  @Override
  public ExpressionNode visitBinaryComparison(BinaryComparisonContext context) {
    return new OperatorCall(
        normalizeSymbol(context.comparison().getText()),
        visitAll(context.expression()),
        findPosition(context.comparison()));
  }

  @Override
  public ExpressionNode visitDistinctTest(DistinctTestContext context) {
    return negateIf(
        context.NOT() != null,
        new DistinctTest(
            visit(context.expression(0)),
            visit(context.expression(1)),
            findPosition(context.IS().getSymbol())));
  }

  @Override
  public ExpressionNode visitNullTest(NullTestContext context) {
    return new NullTest(
        visit(context.expression()),
        context.NOT() != null || context.NOTNULL() != null,
        findPosition(context));
  }

  @Override
  public ExpressionNode visitBooleanTest(BooleanTestContext context) {
    Boolean value = context.UNKNOWN() != null ? null : Boolean.valueOf(context.TRUE() != null);
    return negateIf(
        context.NOT() != null,
        new BooleanTest(visit(context.expression()), value, findPosition(context)));
  }

  @Override
  public ExpressionNode visitPropertyTest(PropertyTestContext context) {
    throw createUnsupported("IS " + context.IDENTIFIER().getText(), context.IS().getSymbol());
  }

  @Override
  public ExpressionNode visitNegation(NegationContext context) {
    return new Not(visit(context.expression()), findPosition(context));
  }

  @Override
  public ExpressionNode visitLogical(LogicalContext context) {
    List<ParserRuleContext> operands = new ArrayList<>();
    ParserRuleContext current = context;
    while (current instanceof LogicalContext logical
        && logical.operator.getType() == context.operator.getType()) {
      operands.add(logical.expression(1));
      current = skipParentheses(logical.expression(0));
    }
    operands.add(current);
    return new Logical(context.AND() != null, visitAll(operands.reversed()), findPosition(context));
  }

  @Override
  public ExpressionNode visitUnaryOperator(UnaryOperatorContext context) {
    return new OperatorCall(
        context.getStart().getText(), List.of(visit(context.operand())), findPosition(context));
  }

  @Override
  public ExpressionNode visitBinaryOperator(BinaryOperatorContext context) {
    OperatorNameContext name = context.operatorName();
    return new OperatorCall(
        name == null ? context.operator.getText() : buildSymbol(name),
        visitAll(context.operand()),
        findPosition(name == null ? context.operator : name.getStart()));
  }

  @Override
  public ExpressionNode visitCollate(CollateContext context) {
    String collation = buildSystemName(context.qualifiedName());
    if (!BYTE_ORDER_COLLATIONS.contains(collation)) {
      throw createUnsupported(
          "collation \"" + collation + "\", other than an ICU collation of a whole sort key,",
          context.COLLATE().getSymbol());
    }
    if (!collation.equals("default") && collationCheck.canChangeResult(context)) {
      throw createUnsupported(
          "collation \""
              + collation
              + "\" outside a sort key or a comparison, in a statement that changes case or matches patterns,",
          context.COLLATE().getSymbol());
    }
    return visit(context.operand());
  }

  @Override
  public ExpressionNode visitAtTimeZone(AtTimeZoneContext context) {
    return new FunctionCall(
        "timezone", visitAll(context.operand().reversed()), findPosition(context.AT().getSymbol()));
  }

  @Override
  public ExpressionNode visitAtLocal(AtLocalContext context) {
    throw createUnsupported("AT LOCAL", context.AT().getSymbol());
  }

  @Override
  public ExpressionNode visitCast(CastContext context) {
    return TypeBuilder.buildCast(
        visit(context.primary()), context.dataType(), findPosition(context));
  }

  @Override
  public ExpressionNode visitCastCall(CastCallContext context) {
    return TypeBuilder.buildCast(
        visit(context.expression()), context.dataType(), findPosition(context));
  }

  @Override
  public ExpressionNode visitTypedLiteral(TypedLiteralContext context) {
    return new Cast(
        ScannedToken.createLiteral(context.STRING().getSymbol()),
        TypeBuilder.buildBaseType(context.baseType(), false),
        findPosition(context));
  }

  @Override
  public ExpressionNode visitIntervalLiteral(IntervalLiteralContext context) {
    return TypeBuilder.buildInterval(
        ScannedToken.createLiteral(context.STRING().getSymbol()),
        context.intervalFields(),
        findPosition(context));
  }

  @Override
  public ExpressionNode visitSubscript(SubscriptContext context) {
    ExpressionNode operand = visit(context.primary());
    if (context.primary() instanceof SubscriptContext previous
        && (previous.index == null || context.index == null)) {
      throw createUnsupported("a slice of several dimensions", context.getStart());
    }
    return context.index != null
        ? new Subscript(operand, visit(context.index), findPosition(context))
        : new Slice(
            operand,
            buildOptional(context.lower),
            buildOptional(context.upper),
            findPosition(context));
  }

  @Override
  public ExpressionNode visitLiteral(LiteralContext context) {
    return ScannedToken.createLiteral(context.getStart());
  }

  @Override
  public ExpressionNode visitKeywordLiteral(KeywordLiteralContext context) {
    return context.NULL() != null
        ? new NullLiteral(findPosition(context))
        : new BooleanLiteral(context.TRUE() != null, findPosition(context));
  }

  @Override
  public ExpressionNode visitPlaceholder(PlaceholderContext context) {
    return new Placeholder(QueryBuilder.parseInteger(context.getStart()), findPosition(context));
  }

  @Override
  public ExpressionNode visitCaseExpression(CaseExpressionContext context) {
    return new Case(
        buildOptional(context.subject),
        context.whenClause().stream()
            .map(clause -> new WhenClause(visit(clause.expression(0)), visit(clause.expression(1))))
            .toList(),
        buildOptional(context.otherwise),
        findPosition(context));
  }

  @Override
  public ExpressionNode visitSubquery(SubqueryContext context) {
    SubqueryKind kind =
        switch (context.getStart().getType()) {
          case SqlParser.EXISTS -> SubqueryKind.EXISTS;
          case SqlParser.ARRAY -> SubqueryKind.ARRAY;
          default -> SubqueryKind.SCALAR;
        };
    return new Subquery(kind, queries.buildQuery(context.query()), findPosition(context));
  }

  @Override
  public ExpressionNode visitArrayConstructor(ArrayConstructorContext context) {
    return visit(context.arrayElements());
  }

  @Override
  public ExpressionNode visitArrayElements(ArrayElementsContext context) {
    return new ArrayConstructor(
        context.expressionList() != null
            ? buildList(context.expressionList())
            : visitAll(context.arrayElements()),
        findPosition(context));
  }

  @Override
  public ExpressionNode visitRowConstructor(RowConstructorContext context) {
    return new Row(buildList(context.expressionList()), findPosition(context));
  }

  @Override
  public ExpressionNode visitParenthesized(ParenthesizedContext context) {
    List<ExpressionNode> fields = buildList(context.expressionList());
    ExpressionNode result =
        fields.size() == 1 ? fields.getFirst() : new Row(fields, findPosition(context));
    NestingLimit.EXPRESSIONS.checkDepth(context.label().size(), findPosition(context));
    for (LabelContext label : context.label()) {
      result = new FieldAccess(result, label.getText(), findPosition(label));
    }
    return result;
  }

  @Override
  public ExpressionNode visitExtract(ExtractContext context) {
    int position = findPosition(context);
    Literal field = new Literal(context.getChild(2).getText(), false, Literal.SYNTHETIC, position);
    return new FunctionCall("extract", List.of(field, visit(context.expression())), position);
  }

  @Override
  public ExpressionNode visitPosition(PositionContext context) {
    return new FunctionCall(
        "position", visitAll(context.operand().reversed()), findPosition(context));
  }

  @Override
  public ExpressionNode visitSubstring(SubstringContext context) {
    int position = findPosition(context);
    List<ExpressionNode> arguments = new ArrayList<>(List.of(visit(context.expression(0))));
    if (context.begin == null) {
      arguments.add(new Literal("1", true, Literal.SYNTHETIC, position));
      arguments.add(
          new Cast(
              visit(context.length), new TypeName("int4", List.of(), false, position), position));
    } else {
      arguments.add(visit(context.begin));
      if (context.length != null) {
        arguments.add(visit(context.length));
      }
    }
    return new FunctionCall("substring", arguments, position);
  }

  @Override
  public ExpressionNode visitOverlay(OverlayContext context) {
    return new FunctionCall("overlay", visitAll(context.expression()), findPosition(context));
  }

  @Override
  public ExpressionNode visitTrim(TrimContext context) {
    List<ExpressionNode> arguments = new ArrayList<>(buildList(context.expressionList()));
    if (context.characters != null) {
      arguments.add(visit(context.characters));
    }
    String name =
        context.LEADING() != null ? "ltrim" : context.TRAILING() != null ? "rtrim" : "btrim";
    return new FunctionCall(name, arguments, findPosition(context));
  }

  @Override
  public ExpressionNode visitSessionValue(SessionValueContext context) {
    Token precision = context.NUMBER() == null ? null : context.NUMBER().getSymbol();
    return new FunctionCall(
        context.name.getText(),
        precision == null ? List.of() : List.of(ScannedToken.createLiteral(precision)),
        findPosition(context));
  }

  @Override
  public ExpressionNode visitFunctionCall(FunctionCallContext context) {
    if (JsonConstructors.hasClause(context)) {
      return JsonConstructors.buildCall(context, this);
    }
    int position = findPosition(context);
    WindowNode window = null;
    if (context.OVER() != null) {
      window =
          context.window() != null
              ? buildWindow(context.window())
              : new WindowNode(
                  context.identifier().getText(), List.of(), List.of(), null, position);
    }
    if (context.orderBy().size() > 1) {
      throw new QueryException(
              SqlState.SYNTAX_ERROR, "cannot use multiple ORDER BY clauses with WITHIN GROUP")
          .withPosition(position);
    }
    String name =
        context.qualifiedName() == null
            ? context.getStart().getText()
            : buildSystemName(context.qualifiedName());
    return new FunctionCall(
        name,
        context.star != null
            ? List.of(new Star(List.of(), position))
            : buildArguments(name, context),
        new CallModifiers(
            context.DISTINCT() != null,
            buildSortItems(context.orderBy(0)),
            context.withinGroup != null,
            buildOptional(context.filter),
            context.nullTreatment().stream().anyMatch(treatment -> treatment.IGNORE() != null),
            window),
        position);
  }

  /** The second argument of {@code normalize} may be a keyword. */
  private List<ExpressionNode> buildArguments(String function, FunctionCallContext context) {
    List<ExpressionNode> arguments = visitAll(context.argument());
    if (function.equals("normalize")
        && arguments.size() == 2
        && arguments.getLast() instanceof ColumnName(List<String> parts, int position)
        && context.argument(1).getStart().getType() == SqlParser.IDENTIFIER
        && String.join(".", parts).matches("nfk?[cd]")) {
      arguments.set(
          1,
          new Literal(
              parts.getFirst().toUpperCase(Locale.ROOT), false, Literal.SYNTHETIC, position));
    }
    return arguments;
  }

  @Override
  public ExpressionNode visitArgument(ArgumentContext context) {
    ExpressionNode value = visit(context.expression(0));
    if (context.VARIADIC() != null) {
      return new ExpressionNode.VariadicArgument(value, findPosition(context));
    }
    return context.identifier() == null
        ? value
        : new NamedArgument(context.identifier().getText(), value, findPosition(context));
  }

  @Override
  public ExpressionNode visitColumnName(ColumnNameContext context) {
    List<String> parts = Identifiers.listParts(context.qualifiedName());
    return context.star == null
        ? new ColumnName(parts, findPosition(context))
        : new Star(parts, findPosition(context));
  }

  /** Strings that a collation does not distinguish sort by their bytes. */
  private List<ExpressionNode> buildCollatedKeys(CollateContext context) {
    int position = findPosition(context.COLLATE().getSymbol());
    ExpressionNode text = visit(context.operand());
    Literal name =
        new Literal(buildSystemName(context.qualifiedName()), false, Literal.SYNTHETIC, position);
    // The cast keeps a column name from matching an output column.
    return List.of(
        new FunctionCall("collation.key", List.of(text, name), position),
        new Cast(text, new TypeName("text", List.of(), false, position), position));
  }

  private List<ExpressionNode> visitAll(List<? extends ParserRuleContext> contexts) {
    List<ExpressionNode> nodes = new ArrayList<>(contexts.size());
    for (ParserRuleContext context : contexts) {
      nodes.add(visit(context));
    }
    return nodes;
  }

  private ExpressionNode buildQuantified(
      ExpressionNode left, String symbol, QuantifierContext quantifier, int position) {
    boolean all = quantifier.ALL() != null;
    return quantifier.query() != null
        ? new QuantifiedSubquery(
            left, symbol, all, queries.buildQuery(quantifier.query()), position)
        : new QuantifiedArray(left, symbol, all, visit(quantifier.expression()), position);
  }

  private ExpressionNode buildPatternMatch(ExpressionNode left, PatternMatchContext context) {
    int position = findPosition(context);
    List<ExpressionNode> operands = visitAll(context.operand());
    operands.addFirst(left);
    String symbol =
        context.SIMILAR() != null ? "similar_to" : context.LIKE() != null ? "~~" : "~~*";
    return new OperatorCall(symbol, operands, position);
  }

  private WindowNode.Frame buildFrame(FrameContext context) {
    WindowNode.Exclusion exclusion =
        switch (context.EXCLUDE() == null ? SqlParser.OTHERS : context.getStop().getType()) {
          case SqlParser.ROW -> WindowNode.Exclusion.CURRENT_ROW;
          case SqlParser.GROUP -> WindowNode.Exclusion.GROUP;
          case SqlParser.TIES -> WindowNode.Exclusion.TIES;
          default -> WindowNode.Exclusion.NO_OTHERS;
        };
    return new WindowNode.Frame(
        WindowNode.FrameMode.valueOf(context.unit.getText().toUpperCase(Locale.ROOT)),
        buildBound(context.frameBound(0)),
        buildBound(context.frameBound(1)),
        exclusion);
  }

  private WindowNode.Bound buildBound(@Nullable FrameBoundContext context) {
    if (context == null || context.CURRENT() != null) {
      return new WindowNode.Bound(BoundKind.CURRENT_ROW, null);
    }
    boolean preceding = context.PRECEDING() != null;
    return context.UNBOUNDED() != null
        ? new WindowNode.Bound(
            preceding ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.UNBOUNDED_FOLLOWING, null)
        : new WindowNode.Bound(
            preceding ? BoundKind.PRECEDING : BoundKind.FOLLOWING, visit(context.expression()));
  }

  private static String buildSymbol(OperatorNameContext context) {
    int symbolIndex = Math.max(0, context.getChildCount() - 2);
    return normalizeSymbol(context.getChild(symbolIndex).getText());
  }

  private static String normalizeSymbol(String symbol) {
    return symbol.equals("!=") ? "<>" : symbol;
  }

  private static ExpressionNode negateIf(boolean negated, ExpressionNode test) {
    return negated ? new Not(test, test.position()) : test;
  }
}
