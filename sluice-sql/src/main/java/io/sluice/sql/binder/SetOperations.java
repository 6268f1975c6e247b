package io.sluice.sql.binder;

import io.sluice.columnar.DataType;
import io.sluice.columnar.TypeKind;
import io.sluice.function.kernel.TypeCoercion;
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
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lowers set operations to UNION ALL. INTERSECT and EXCEPT count each distinct row on both sides,
 * and their ALL forms repeat the row as often as the counts require.
 */
final class SetOperations {
  /** The types that can change a value on its way to a wider type. */
  private static final Set<TypeKind> LOSSY_KINDS =
      Set.of(TypeKind.REAL, TypeKind.DATE, TypeKind.TIMESTAMP);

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
    List<List<Expression>> rows = operands.stream().map(SetOperations::listValues).toList();
    for (int index = 0; index < columnTypes.size(); index++) {
      convertPrefixes(operator, rows, index);
    }
    for (Relation operand : operands) {
      List<Expression> values = types.convertAll(rows.get(inputs.size()), columnTypes);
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

  /**
   * PostgreSQL combines a chain pairwise. So the operands before one that widens a column first
   * take their own common type, which may round a number or drop a part of a literal.
   */
  private void convertPrefixes(SetOperator operator, List<List<Expression>> rows, int columnIndex) {
    DataType prefixType = DataType.UNKNOWN;
    for (int index = 0; index < rows.size(); index++) {
      Expression value = rows.get(index).get(columnIndex);
      if (TypeResolver.isUntyped(value)) {
        continue;
      }
      DataType type =
          TypeCoercion.findCommonType(operator.name(), List.of(prefixType, value.type()));
      if (index > 1
          && !type.equals(prefixType)
          && LOSSY_KINDS.contains(prefixType.getScalarType().kind())) {
        for (List<Expression> row : rows.subList(0, index)) {
          row.set(columnIndex, types.convertType(row.get(columnIndex), prefixType));
        }
      }
      prefixType = type;
    }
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
