package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.NestedType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.QueryBody;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.QueryNode.NamedQuery;
import io.sluice.sql.ast.TableNode;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds one reference to a query of WITH RECURSIVE, which need not refer to itself. */
final class RecursionBinder {
  /** The step is bound again while it widens the column types, at most this often. */
  private static final int MAX_ROUND_COUNT = 4;

  private final NamedQuery definition;
  private final Environment environment;
  private final BindContext context;

  /** The columns that the step reads; null while the anchor is bound. */
  private @Nullable List<DataType> types;

  /** The struct and map types of the columns that the step reads. */
  private List<Set<NestedType>> objectTypes = List.of();

  private List<ColumnReference> firstColumns = List.of();
  private List<String> names = List.of();
  private final Set<Integer> referencePositions = new HashSet<>();

  RecursionBinder(NamedQuery definition, Environment outer) {
    this.definition = definition;
    this.environment = outer.addRecursion(definition, this);
    this.context = outer.context();
  }

  Relation bindDefinition() {
    QueryNode query = definition.query();
    if (!(query.body() instanceof QueryBody.SetOperation union
        && union.operator() == QueryBody.SetOperator.UNION
        && query.orderBy().isEmpty()
        && query.limit() == null
        && query.offset() == null)) {
      return new QueryBinder(environment).bindQuery(query);
    }
    QueryBinder binder = new QueryBinder(new QueryBinder(environment).addWithItems(query));
    SetOperations operations = new SetOperations(context);
    List<Relation> operands = new ArrayList<>();
    union
        .operands()
        .subList(0, union.operands().size() - 1)
        .forEach(operand -> operands.add(binder.bindBody(operand)));
    names = operands.getFirst().names();
    firstColumns = operands.getFirst().columns();
    List<DataType> current = operations.findColumnTypes(union.operator(), operands);
    objectTypes = findObjectTypes(operands);
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      types = current;
      Relation step = binder.bindBody(union.operands().getLast());
      List<Relation> all = Plans.concatenateLists(operands, List.of(step));
      if (referencePositions.isEmpty()) {
        return operations.combineRelations(union.operator(), union.all(), all);
      }
      validateStep(step.plan());
      List<DataType> widened =
          widenTypes(current, operations.findColumnTypes(union.operator(), all));
      List<Set<NestedType>> assumedObjectTypes = objectTypes;
      objectTypes = findObjectTypes(all);
      if (widened.equals(current) && objectTypes.equals(assumedObjectTypes)) {
        return createRecursion(
            operands.size() == 1
                ? operands.getFirst()
                : operations.combineRelations(union.operator(), true, operands),
            step,
            current,
            union.all());
      }
      current = widened;
    }
    throw QueryException.createUnsupported("a recursive query whose column types keep widening");
  }

  /** Binds the query's name where {@code location}, a part of its own definition, uses it. */
  Relation bindReference(Environment location, int position) {
    if (types == null) {
      throw new QueryException(
          SqlState.INVALID_RECURSION,
          "recursive reference to query \"%s\" must be in the last operand of a UNION without ORDER BY or LIMIT"
              .formatted(definition.name()));
    }
    if (location.findRecursion() != this) {
      throw QueryException.createUnsupported("a recursive reference within another WITH RECURSIVE");
    }
    if (referencePositions.add(position) && referencePositions.size() > 1) {
      throw createInvalidReference("more than once");
    }
    List<ColumnReference> columns = allocateResultColumns(types);
    for (int index = 0; index < columns.size(); index++) {
      context
          .getNestedValues()
          .getObjectTypes()
          .declareColumn(columns.get(index), objectTypes.get(index));
    }
    return new Relation(new LogicalPlan.RecursionScan(false, columns), columns, names);
  }

  /** Throws if {@code tables}, the FROM clause of a query with aggregates, names this query. */
  void rejectAggregation(List<TableNode> tables) {
    for (TableNode table : tables) {
      switch (table) {
        case TableNode.Join join -> rejectAggregation(List.of(join.left(), join.right()));
        case TableNode.AliasedJoin aliased -> rejectAggregation(List.of(aliased.join()));
        case TableNode.NamedTable named when referencePositions.contains(named.position()) ->
            throw BindErrors.createError(
                SqlState.INVALID_RECURSION,
                named.position(),
                "aggregate functions are not allowed in a recursive query's recursive term");
        default -> {}
      }
    }
  }

  /** Rejects the positions of the reference in which an empty iteration could produce rows. */
  private void validateStep(LogicalPlan plan) {
    if (!Plans.dependsOnIteration(plan)) {
      return;
    }
    if (plan instanceof LogicalPlan.DependentJoin join
        && join.kind() != LogicalPlan.SubqueryKind.INNER_LATERAL
        && Plans.dependsOnIteration(join.right())) {
      throw createPositionError(
          join.kind() == LogicalPlan.SubqueryKind.LEFT_LATERAL
              ? "within an outer join"
              : "within a subquery",
          join.right());
    }
    if (plan instanceof LogicalPlan.Join join
        && ((join.type().keepsUnmatchedLeftRows() && Plans.dependsOnIteration(join.right()))
            || (join.type().keepsUnmatchedRightRows() && Plans.dependsOnIteration(join.left())))) {
      throw createPositionError("within an outer join", join);
    }
    plan.getInputs().forEach(this::validateStep);
  }

  /**
   * Throws if an operand whose duplicates or absence {@code operation} observes reads this query.
   */
  void validateSetOperation(QueryBody.SetOperation operation, List<Relation> operands) {
    List<Relation> restricted =
        switch (operation.operator()) {
          case UNION -> List.of();
          case INTERSECT -> operation.all() ? operands : List.of();
          case EXCEPT -> operation.all() ? operands : List.of(operands.getLast());
        };
    if (restricted.stream().map(Relation::plan).anyMatch(Plans::dependsOnIteration)) {
      throw createInvalidReference("within " + operation.operator());
    }
  }

  /** PostgreSQL accepts any position of a WITH query that reads the previous iteration. */
  private QueryException createPositionError(String location, LogicalPlan plan) {
    return readsIterationIndirectly(plan)
        ? QueryException.createUnsupported(
            "a WITH query that reads the recursive query \"%s\" and appears %s"
                .formatted(definition.name(), location))
        : createInvalidReference(location);
  }

  private static boolean readsIterationIndirectly(LogicalPlan plan) {
    return Plans.dependsOnIteration(plan)
        && (plan instanceof LogicalPlan.WithReference
            || plan.getInputs().stream().anyMatch(RecursionBinder::readsIterationIndirectly));
  }

  private QueryException createInvalidReference(String location) {
    return new QueryException(
        SqlState.INVALID_RECURSION,
        "recursive reference to query \"%s\" must not appear %s"
            .formatted(definition.name(), location));
  }

  /** A decimal that the step widens could grow in every iteration, and so loses its precision. */
  private static List<DataType> widenTypes(List<DataType> current, List<DataType> common) {
    List<DataType> widened = new ArrayList<>(common);
    for (int index = 0; index < widened.size(); index++) {
      DataType type = common.get(index);
      if (type.getScalarType().isDecimal() && !type.equals(current.get(index))) {
        widened.set(index, type.withScalarType(DataType.NUMERIC));
      }
    }
    return widened;
  }

  private Relation createRecursion(
      Relation anchor, Relation step, List<DataType> columnTypes, boolean keepsDuplicates) {
    PlanBuilder anchorBuilder = new PlanBuilder(context, anchor.plan());
    PlanBuilder stepBuilder = new PlanBuilder(context, step.plan());
    List<ColumnReference> anchorColumns =
        projectRows(anchorBuilder, anchor, columnTypes, keepsDuplicates);
    List<ColumnReference> stepColumns =
        projectRows(stepBuilder, step, columnTypes, keepsDuplicates);
    if (!keepsDuplicates) {
      removeKnownRows(stepBuilder, stepColumns);
    }
    List<ColumnReference> outputs = allocateResultColumns(columnTypes);
    context.getNestedValues().copyRowOrigins(List.of(anchorColumns, stepColumns), outputs);
    context.getTypes().getPrecisions().combineRows(List.of(anchorColumns), outputs);
    return new Relation(
        new LogicalPlan.Recursion(
            anchorBuilder.buildPlan(),
            anchorColumns,
            stepBuilder.buildPlan(),
            stepColumns,
            outputs),
        outputs,
        names);
  }

  private List<ColumnReference> projectRows(
      PlanBuilder builder, Relation relation, List<DataType> columnTypes, boolean keepsDuplicates) {
    List<ColumnReference> columns =
        builder.projectExpressions(
            context.getTypes().convertAll(SetOperations.listValues(relation), columnTypes));
    if (!keepsDuplicates) {
      builder.addNode(input ->
          new LogicalPlan.Aggregate(input, columns.stream().distinct().toList(), List.of()));
    }
    return columns;
  }

  private void removeKnownRows(PlanBuilder builder, List<ColumnReference> columns) {
    List<ColumnReference> known = allocateColumns(Expressions.getTypes(columns));
    List<Expression> equalities = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      equalities.add(
          Expressions.createPredicate(
              FunctionNames.IS_NOT_DISTINCT_FROM, columns.get(index), known.get(index)));
    }
    LogicalPlan matches =
        new LogicalPlan.Filter(
            new LogicalPlan.RecursionScan(true, known), Expressions.combineConjuncts(equalities));
    ColumnReference isKnown = context.allocateColumn(DataType.BOOLEAN);
    builder.addNode(input ->
        new LogicalPlan.DependentJoin(
            LogicalPlan.SubqueryKind.EXISTS, input, matches, Expressions.TRUE, isKnown));
    builder.addFilter(PredicateBinder.negatePredicate(isKnown));
  }

  /** The columns have the display forms of the first operand. */
  private List<ColumnReference> allocateResultColumns(List<DataType> columnTypes) {
    List<ColumnReference> columns = allocateColumns(columnTypes);
    for (int index = 0; index < columns.size(); index++) {
      context.getTypes().getDisplayForms().copyForm(firstColumns.get(index), columns.get(index));
    }
    return columns;
  }

  private List<ColumnReference> allocateColumns(List<DataType> columnTypes) {
    return columnTypes.stream().map(context::allocateColumn).toList();
  }

  private List<Set<NestedType>> findObjectTypes(List<Relation> operands) {
    List<List<Expression>> rows = operands.stream().map(SetOperations::listValues).toList();
    return IntStream.range(0, names.size())
        .mapToObj(index ->
            context
                .getNestedValues()
                .getObjectTypes()
                .combineTypes(rows.stream().map(row -> row.get(index)).toList()))
        .toList();
  }
}
