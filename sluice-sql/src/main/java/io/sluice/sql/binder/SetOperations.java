package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.plan.AggregateCall;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.QueryBody.SetOperator;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lowers set operations to UNION ALL. INTERSECT and EXCEPT count each distinct row on both sides,
 * and their ALL forms repeat the row as often as the counts require.
 */
final class SetOperations {
  private final BindContext context;
  private final TypeResolver types;

  SetOperations(BindContext context) {
    this.context = context;
    this.types = context.getTypes();
  }

  Relation combineRelations(SetOperator operator, boolean all, List<Relation> operands) {
    List<DataType> columnTypes = findColumnTypes(operator, operands);
    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (Relation operand : operands) {
      List<Expression> values = types.convertAll(listValues(operand), columnTypes);
      if (operator != SetOperator.UNION) {
        values.add(inputs.isEmpty() ? Expressions.TRUE : Expressions.FALSE);
      }
      PlanBuilder builder = new PlanBuilder(context, operand.plan());
      inputColumns.add(builder.projectExpressions(values));
      inputs.add(builder.buildPlan());
    }
    List<ColumnReference> outputs =
        inputColumns.getFirst().stream().map(context::allocateColumn).toList();
    context.getNestedValues().copyRowOrigins(inputColumns, outputs);
    types.getPrecisions().combineRows(inputColumns, outputs);
    List<ColumnReference> columns = outputs.subList(0, columnTypes.size());
    PlanBuilder builder =
        new PlanBuilder(context, new LogicalPlan.Union(inputs, inputColumns, outputs));
    if (operator != SetOperator.UNION) {
      columns = addCounting(builder, operator, all, columns, outputs.getLast());
    } else if (!all) {
      builder.addNode(input -> new LogicalPlan.Aggregate(input, outputs, List.of()));
    }
    return new Relation(builder.buildPlan(), columns, operands.getFirst().names());
  }

  /** Returns the columns of the result, whose values are those of the first operand. */
  private List<ColumnReference> addCounting(
      PlanBuilder builder,
      SetOperator operator,
      boolean all,
      List<ColumnReference> columns,
      ColumnReference isLeft) {
    ColumnReference totalCount = context.allocateColumn(DataType.BIGINT);
    ColumnReference leftCount = context.allocateColumn(DataType.BIGINT);
    List<Assignment<AggregateCall>> calls =
        new ArrayList<>(
            List.of(
                new Assignment<>(totalCount, AggregateCall.createPlain("count", DataType.BIGINT)),
                new Assignment<>(
                    leftCount,
                    new AggregateCall(
                        "count", List.of(), false, isLeft, List.of(), DataType.BIGINT))));
    List<ColumnReference> results = new ArrayList<>();
    for (ColumnReference column : columns) {
      // A key such as 1.0 may stand for an equal value that only the second operand has.
      ColumnReference result =
          column.type().hasBitwiseEquality() ? column : context.allocateColumn(column);
      if (!result.equals(column)) {
        calls.add(
            new Assignment<>(
                result,
                new AggregateCall(
                    "any_value", List.of(column), false, isLeft, List.of(), column.type())));
      }
      results.add(result);
    }
    builder.addNode(input -> new LogicalPlan.Aggregate(input, columns, calls));
    Expression rightCount = types.resolveCall("-", totalCount, leftCount);
    Expression copyCount =
        types.resolveCall(operator == SetOperator.INTERSECT ? "least" : "-", leftCount, rightCount);
    if (all) {
      Call series = types.resolveCall("generate_series", Expressions.createBigint(1), copyCount);
      builder.addNode(input ->
          new LogicalPlan.TableFunction(
              input,
              List.of(new Assignment<>(context.allocateColumn(series.type()), series)),
              null));
    } else {
      builder.addFilter(
          operator == SetOperator.INTERSECT
              ? types.resolveCall(FunctionNames.GREATER, copyCount, Expressions.createBigint(0))
              : types.resolveCall(FunctionNames.EQUAL, leftCount, totalCount));
    }
    return results;
  }

  List<DataType> findColumnTypes(SetOperator operator, List<Relation> operands) {
    List<List<Expression>> values = operands.stream().map(SetOperations::listValues).toList();
    int columnCount = values.getFirst().size();
    if (values.stream().anyMatch(row -> row.size() != columnCount)) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "each " + operator + " query must have the same number of columns");
    }
    if (columnCount == 0) {
      throw QueryException.createUnsupported(operator + " without columns");
    }
    return IntStream.range(0, columnCount)
        .mapToObj(index ->
            types.findCommonType(
                operator.name(), values.stream().map(row -> row.get(index)).toList()))
        .toList();
  }

  static List<Expression> listValues(Relation operand) {
    List<Expression> values = new ArrayList<>(operand.columns());
    operand.untypedValues().forEach(values::set);
    return values;
  }
}
