package io.sluice.sql.binder;

import static io.sluice.sql.binder.BindErrors.createError;
import static io.sluice.sql.binder.BindErrors.runAtPosition;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExpressionNode;
import io.sluice.sql.ast.QueryBody;
import io.sluice.sql.ast.QueryNode;
import io.sluice.sql.ast.QueryNode.NamedQuery;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds a query with its WITH clause. A WITH query is bound afresh for each reference. */
final class QueryBinder {
  private static final String VALUES_COLUMN_PREFIX = "column";

  private final Environment environment;

  QueryBinder(Environment environment) {
    this.environment = environment;
  }

  Relation bindQuery(QueryNode query) {
    return bindQuery(query, false);
  }

  /** With {@code isOperand}, the caller is a set operation, which types the untyped items. */
  private Relation bindQuery(QueryNode query, boolean isOperand) {
    environment.context().countRelation();
    Environment inner = addWithItems(query);
    if (query.body() instanceof QueryBody.Select select) {
      return SelectBinder.bindSelect(inner, select, query, isOperand);
    }
    Relation body = new QueryBinder(inner).bindBody(query.body());
    boolean hasClauses =
        !query.orderBy().isEmpty() || query.limit() != null || query.offset() != null;
    return hasClauses ? SelectBinder.applyClauses(inner, body, query) : body;
  }

  /** Returns the environment of the body of {@code query}. */
  Environment addWithItems(QueryNode query) {
    Set<String> names = new HashSet<>();
    for (NamedQuery named : query.namedQueries()) {
      if (!names.add(named.name())) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            named.position(),
            "WITH query name \"%s\" specified more than once",
            named.name());
      }
    }
    return environment.addWithClause(query.namedQueries());
  }

  Relation bindBody(QueryBody body) {
    return switch (body) {
      case QueryNode query -> bindQuery(query);
      case QueryBody.Select select -> bindQuery(QueryNode.fromSelect(select), true);
      case QueryBody.Values values -> runAtPosition(values.position(), () -> bindValues(values));
      case QueryBody.SetOperation operation -> {
        List<Relation> operands = new ArrayList<>();
        operation
            .operands()
            .forEach(operand ->
                operands.add(
                    operand instanceof QueryNode query
                        ? bindQuery(query, true)
                        : bindBody(operand)));
        if (environment.findRecursion() instanceof RecursionBinder recursion) {
          recursion.validateSetOperation(operation, operands);
        }
        yield runAtPosition(
            operation.position(),
            () ->
                new SetOperations(environment.context())
                    .combineRelations(operation.operator(), operation.all(), operands));
      }
    };
  }

  private Relation bindValues(QueryBody.Values values) {
    BindContext context = environment.context();
    QueryBlock block = QueryBlock.createWithoutInput(environment);
    ExpressionBinder binder = block.createBinder(Clause.VALUES);
    int columnCount = values.rows().getFirst().size();
    List<List<Expression>> rows = new ArrayList<>();
    for (List<ExpressionNode> row : values.rows()) {
      if (row.size() != columnCount) {
        throw createError(
            SqlState.SYNTAX_ERROR,
            row.getFirst().position(),
            "VALUES lists must all be the same length");
      }
      rows.add(binder.bindAll(row));
    }
    List<DataType> types =
        IntStream.range(0, columnCount)
            .mapToObj(index ->
                context
                    .getTypes()
                    .findCommonType("VALUES", rows.stream().map(row -> row.get(index)).toList()))
            .toList();
    rows.replaceAll(row -> context.getTypes().convertAll(row, types));
    List<ColumnReference> columns = types.stream().map(context::allocateColumn).toList();
    for (int index = 0; index < columnCount; index++) {
      context.getTypes().copyDeclaredType(rows.getFirst().get(index), columns.get(index));
    }
    context.getTypes().getPrecisions().combineNodeRows(values.rows(), columns);
    context.getNestedValues().copyRowOrigins(rows, columns);
    List<String> names =
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(number -> VALUES_COLUMN_PREFIX + number)
            .toList();
    if (rows.stream()
        .flatMap(List::stream)
        .allMatch(value -> Expressions.collectColumns(value).isEmpty())) {
      return new Relation(new LogicalPlan.ValuesList(rows, columns), columns, names);
    }
    // Rows with subqueries or outer columns are each a projection.
    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (List<Expression> row : rows) {
      context.countRelation();
      PlanBuilder builder = block.builder().createSibling(PlanBuilder.SINGLE_ROW);
      inputColumns.add(
          builder.applyCastPrecisions(
              values.rows().get(inputs.size()), builder.projectExpressions(row)));
      inputs.add(builder.buildPlan());
    }
    return inputs.size() == 1
        ? new Relation(inputs.getFirst(), inputColumns.getFirst(), names)
        : new Relation(new LogicalPlan.Union(inputs, inputColumns, columns), columns, names);
  }
}
