package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createUnsupported;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.plan.JoinType;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.TableNode.Join;
import io.sluice.sql.ast.TableNode.JoinKind;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.Predicates;
import io.sluice.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Joins two bound FROM items. */
final class JoinBinder {
  private final Environment environment;
  private final BindContext context;
  private final DeclaredPrecisions precisions;
  private final JoinKind kind;
  private final FromItem left;
  private final FromItem right;
  private final boolean lateral;

  /** {@code lateral} tells whether {@code right} refers to columns of {@code left}. */
  JoinBinder(
      Environment environment, JoinKind kind, FromItem left, FromItem right, boolean lateral) {
    this.environment = environment;
    this.context = environment.context();
    this.precisions = context.getTypes().getPrecisions();
    this.kind = kind;
    this.left = left;
    this.right = right;
    this.lateral = lateral;
  }

  FromItem bindJoin(Join join) {
    if (join.asOf()) {
      return new AsOfBinder(environment, left, right).bindJoin(join, lateral);
    }
    if (join.condition() != null) {
      return joinOnCondition(join.condition());
    }
    return joinOnColumns(join.natural() ? listCommonNames() : join.usingColumns());
  }

  private FromItem joinOnCondition(ExpressionNode node) {
    FromItem product =
        new FromItem(
            createJoin(left.plan(), right.plan(), Expressions.TRUE),
            left.scope().appendScope(right.scope()));
    QueryBlock block = QueryBlock.createBlock(environment, product, Map.of());
    Expression condition =
        block
            .createBinder(kind == JoinKind.INNER ? Clause.JOIN : Clause.OUTER_JOIN)
            .bindCondition(node, "JOIN/ON");
    Scope scope = combineScopes(condition);
    PlanBuilder builder = block.builder();
    List<ColumnReference> subqueries =
        Expressions.collectColumns(condition).stream().filter(builder::isDeferred).toList();
    if (!subqueries.isEmpty() && kind == JoinKind.INNER) {
      builder.addFilter(condition);
      return new FromItem(builder.buildPlan(), scope);
    }
    // A subquery in the condition of an outer join runs on the one side whose columns it reads.
    PlanBuilder leftBuilder = builder.createSibling(left.plan());
    PlanBuilder rightBuilder = builder.createSibling(right.plan());
    for (ColumnReference subquery : subqueries) {
      Set<ColumnReference> inputs = builder.collectInputColumns(subquery);
      if (leftBuilder.hasColumn(subquery) || rightBuilder.hasColumn(subquery)) {
        continue;
      }
      if (inputs.stream().noneMatch(leftBuilder::hasColumn)
          && meetsOnlyRight(condition, subquery, builder)) {
        rightBuilder.prepareExpression(subquery);
      } else if (inputs.stream().noneMatch(rightBuilder::hasColumn)) {
        leftBuilder.prepareExpression(subquery);
      } else if (inputs.stream().noneMatch(leftBuilder::hasColumn)) {
        rightBuilder.prepareExpression(subquery);
      } else if (kind == JoinKind.LEFT) {
        rightBuilder.addFilter(condition);
        return new FromItem(
            new LogicalPlan.DependentJoin(
                LogicalPlan.SubqueryKind.LEFT_LATERAL,
                leftBuilder.buildPlan(),
                rightBuilder.buildPlan(),
                Expressions.TRUE,
                null),
            scope);
      } else {
        throw createUnsupported("a subquery on both sides of a " + kind + " JOIN", node.position());
      }
    }
    return new FromItem(
        createJoin(leftBuilder.buildPlan(), rightBuilder.buildPlan(), condition), scope);
  }

  /**
   * Returns whether {@code subquery} is combined with columns of the right input, and not of the
   * left one. The result can then filter that input, guard its join keys, or be such a key.
   */
  private boolean meetsOnlyRight(
      Expression condition, ColumnReference subquery, PlanBuilder builder) {
    Set<ColumnReference> columns = new HashSet<>();
    collectNearestColumns(condition, subquery, builder, columns);
    return Collections.disjoint(columns, left.plan().getOutputs())
        && !Collections.disjoint(columns, right.plan().getOutputs());
  }

  /** Adds the columns of the smallest expressions around {@code subquery} that read a table. */
  private static void collectNearestColumns(
      Expression expression,
      ColumnReference subquery,
      PlanBuilder builder,
      Set<ColumnReference> columns) {
    if (expression instanceof Call call && Expressions.collectColumns(call).contains(subquery)) {
      call.arguments().forEach(each -> collectNearestColumns(each, subquery, builder, columns));
      if (columns.isEmpty()) {
        builder.collectInputColumns(call).stream().filter(builder::hasColumn).forEach(columns::add);
      }
    }
  }

  /** Joins on equal columns, each pair of which merges into one. No names give a cross join. */
  FromItem joinOnColumns(List<String> names) {
    checkUsingNames(names);
    Set<Scope.Field> hiddenFields = new HashSet<>();
    List<Expression> equalities = new ArrayList<>();
    List<Expression> mergedValues = new ArrayList<>();
    List<List<Expression>> unifiedPairs = new ArrayList<>();
    for (String name : names) {
      Scope.Field leftField = findUsingField(left.scope(), name, "left");
      Scope.Field rightField = findUsingField(right.scope(), name, "right");
      hiddenFields.addAll(List.of(leftField, rightField));
      List<Expression> pair = List.of(leftField.column(), rightField.column());
      List<Expression> unified = context.getTypes().unifyTypes("JOIN/USING", pair);
      unifiedPairs.add(unified);
      equalities.add(context.getTypes().resolveCall(FunctionNames.EQUAL, pair));
      mergedValues.add(
          switch (kind) {
            // PostgreSQL prefers the side that needs no conversion, which shows in the digits.
            case INNER ->
                hasCommonType(rightField.column(), unified.getFirst().type())
                        && !hasCommonType(leftField.column(), unified.getFirst().type())
                    ? unified.getLast()
                    : unified.getFirst();
            case LEFT -> unified.getFirst();
            case RIGHT -> unified.getLast();
            case FULL -> new Call(FunctionNames.COALESCE, unified, unified.getFirst().type());
          });
    }
    PlanBuilder builder =
        new PlanBuilder(
            context,
            createJoin(left.plan(), right.plan(), Expressions.combineConjuncts(equalities)));
    List<ColumnReference> mergedColumns = builder.projectExpressions(mergedValues);
    for (int index = 0; index < mergedColumns.size(); index++) {
      precisions.combinePrecisions(unifiedPairs.get(index), mergedColumns.get(index));
      if (mergedValues.get(index) instanceof Call value) {
        context.declareMergedColumn(mergedColumns.get(index), value);
      }
    }
    List<Scope.Field> fields =
        new ArrayList<>(Scope.createForTable(null, names, mergedColumns).fields());
    Scope scope = combineScopes(Expressions.combineConjuncts(equalities));
    for (Scope.Field field : scope.fields()) {
      fields.add(
          hiddenFields.contains(field)
              ? new Scope.Field(field.tableName(), field.name(), field.column(), true)
              : field);
    }
    return new FromItem(builder.buildPlan(), new Scope(fields, scope.tables()));
  }

  /** Returns whether a number has {@code commonType}, which for decimals is without a precision. */
  private boolean hasCommonType(ColumnReference column, DataType commonType) {
    return commonType.isDecimal()
        ? column.type().isDecimal() && !precisions.hasPrecision(column)
        : commonType.isNumeric() && column.type().equals(commonType);
  }

  /** Returns the scope of the result of a join on {@code condition}. */
  private Scope combineScopes(Expression condition) {
    JoinType type = JoinType.valueOf(kind.name());
    return (type.keepsUnmatchedRightRows() ? markNullable(left, condition) : left.scope())
        .appendScope(
            type.keepsUnmatchedLeftRows() ? markNullable(right, condition) : right.scope());
  }

  /** A column that {@code condition} requires to have a value is NULL only without a match. */
  private Scope markNullable(FromItem side, Expression condition) {
    List<ColumnReference> columns = side.plan().getOutputs();
    ColumnReference witness =
        Expressions.collectColumns(condition).stream()
            .filter(column ->
                kind != JoinKind.FULL
                    && columns.contains(column)
                    && Predicates.rejectsNulls(condition, Set.of(column)))
            .findFirst()
            .orElse(null);
    return side.scope().withRowKind(Scope.RowKind.NULLABLE_ROW, witness);
  }

  private LogicalPlan createJoin(
      LogicalPlan leftPlan, LogicalPlan rightPlan, Expression condition) {
    if (!lateral) {
      return new LogicalPlan.Join(JoinType.valueOf(kind.name()), leftPlan, rightPlan, condition);
    }
    if (kind == JoinKind.RIGHT || kind == JoinKind.FULL) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    if (kind == JoinKind.INNER
        && rightPlan instanceof LogicalPlan.TableFunction function
        && function.input() == PlanBuilder.SINGLE_ROW) {
      LogicalPlan applied =
          new LogicalPlan.TableFunction(leftPlan, function.calls(), function.ordinality());
      return condition.equals(Expressions.TRUE)
          ? applied
          : new LogicalPlan.Filter(applied, condition);
    }
    return new LogicalPlan.DependentJoin(
        kind == JoinKind.INNER
            ? LogicalPlan.SubqueryKind.INNER_LATERAL
            : LogicalPlan.SubqueryKind.LEFT_LATERAL,
        leftPlan,
        rightPlan,
        condition,
        null);
  }

  /** Two spellings of a name are common too, unless one is a quoted alias or has an exact match. */
  private List<String> listCommonNames() {
    List<String> leftNames = listNames(left.scope());
    Set<String> rightNames = Set.copyOf(listNames(right.scope()));
    Set<String> unpairedNames = new HashSet<>(rightNames);
    leftNames.forEach(unpairedNames::remove);
    unpairedNames.removeIf(context::isQuotedAlias);
    Set<String> foldedNames =
        unpairedNames.stream().map(Identifiers::foldCase).collect(Collectors.toSet());
    List<String> names = new ArrayList<>();
    for (String name : leftNames) {
      String folded = Identifiers.foldCase(name);
      if (!rightNames.contains(name)
          && (context.isQuotedAlias(name) || !foldedNames.contains(folded))) {
        continue;
      }
      String commonName = rightNames.contains(name) ? name : folded;
      if (!findUsingField(left.scope(), commonName, "left").name().equals(name)) {
        throw Scope.createAmbiguityError(commonName);
      }
      names.add(commonName);
    }
    return names;
  }

  private static List<String> listNames(Scope scope) {
    return scope.listFields(null).stream().map(Scope.Field::name).toList();
  }

  static void checkUsingNames(List<String> names) {
    if (Set.copyOf(names).size() < names.size()) {
      throw new QueryException(
          SqlState.DUPLICATE_COLUMN, "a column name appears more than once in USING clause");
    }
  }

  static Scope.Field findUsingField(Scope scope, String name, String side) {
    Scope.Field field = scope.findField(null, name, Scope.NO_SPELLING);
    if (field == null) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, side));
    }
    return field;
  }
}
