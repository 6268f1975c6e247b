package io.sluice.sql.binder;

import static io.sluice.sql.binder.DecimalScales.hasDecimals;
import static io.sluice.sql.binder.DecimalScales.isArray;

import io.sluice.columnar.DataType;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.FunctionNames;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.optimizer.PlanRewriter;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Carries the companions of {@link DecimalScales} through a bound plan as further columns. It adds
 * them wherever a scale varies, so all references to a WITH query stay alike; column pruning
 * removes those that nothing reads.
 */
final class ScalePropagation {
  private final BindContext context;
  private final TypeResolver types;
  private final DecimalScales scales;

  private ScalePropagation(BindContext context) {
    this.context = context;
    this.types = context.getTypes();
    this.scales = new DecimalScales(context);
  }

  /**
   * Returns a statement's {@code result} with PostgreSQL's digits in all text and in its columns.
   */
  static Relation propagateScales(Relation result, BindContext context) {
    ScalePropagation pass = new ScalePropagation(context);
    PlanBuilder builder = new PlanBuilder(context, pass.rewritePlan(result.plan()));
    List<ColumnReference> columns =
        builder.projectExpressions(result.columns().stream().map(pass::formatResult).toList());
    return new Relation(
        PlanRewriter.mapAllExpressions(
            builder.buildPlan(),
            expression -> Expressions.rewriteBottomUp(expression, DecimalScales::removeMark)),
        columns,
        result.names());
  }

  private Expression formatResult(ColumnReference column) {
    return scales.hasCompanion(column)
        ? types.convertType(
            scales.convertToNumbers(column), column.type().withScalarType(DataType.NUMERIC_TEXT))
        : column;
  }

  private LogicalPlan rewritePlan(LogicalPlan original) {
    LogicalPlan plan =
        PlanRewriter.mapExpressions(
            PlanRewriter.mapInputs(original, this::rewritePlan),
            expression -> Expressions.rewriteBottomUp(expression, scales::rewriteConversion));
    return switch (plan) {
      case LogicalPlan.Project project -> extendProject(project);
      case LogicalPlan.ValuesList values -> extendValues(values);
      case LogicalPlan.Expand expand -> shareCompanions(expand);
      case LogicalPlan.Union union -> extendUnion(union);
      case LogicalPlan.Recursion recursion -> extendRecursion(recursion);
      case LogicalPlan.RecursionScan(boolean readsAllRows, List<ColumnReference> outputs) ->
          new LogicalPlan.RecursionScan(
              readsAllRows, allocateCompanions(outputs, listDecimalIndexes(outputs)));
      case LogicalPlan.TableFunction function -> extendTableFunction(function);
      case LogicalPlan.Aggregate aggregate ->
          new ScaleAggregation(context, scales, aggregate.input()).extendAggregate(aggregate);
      case LogicalPlan.Window window ->
          new ScaleAggregation(context, scales, window.input()).extendWindow(window);
      case LogicalPlan.Sort sort ->
          // An array's companion replaces it in the result, and so also in the order of ties.
          new LogicalPlan.Sort(
              sort.input(),
              sort.keys(),
              insertCompanions(sort.tieBreakers(), DecimalScales::isArray));
      case LogicalPlan.WithReference reference ->
          new LogicalPlan.WithReference(
              reference.input(),
              reference.queryId(),
              reference.isVolatile(),
              insertCompanions(reference.columns(), _ -> true));
      default -> plan;
    };
  }

  private List<ColumnReference> insertCompanions(
      List<ColumnReference> columns, Predicate<Expression> filter) {
    List<ColumnReference> extended = new ArrayList<>();
    for (ColumnReference column : columns) {
      extended.add(column);
      if (filter.test(column) && scales.findCompanion(column) instanceof Expression companion) {
        extended.addAll(Expressions.collectColumns(companion));
      }
    }
    return extended;
  }

  private LogicalPlan extendProject(LogicalPlan.Project project) {
    List<Assignment<Expression>> assignments = new ArrayList<>(project.assignments());
    for (Assignment<Expression> assignment : project.assignments()) {
      if (scales.findCompanion(assignment.value()) instanceof Expression companion) {
        assignments.add(
            new Assignment<>(
                allocateCompanion(assignment.column()), context.copyExpression(companion)));
      }
    }
    return new LogicalPlan.Project(project.input(), assignments);
  }

  private LogicalPlan extendValues(LogicalPlan.ValuesList values) {
    List<Integer> indexes = listVaryingIndexes(values.rows(), values.outputs());
    return new LogicalPlan.ValuesList(
        values.rows().stream().map(row -> appendCompanions(row, indexes)).toList(),
        allocateCompanions(values.outputs(), indexes));
  }

  /** A key of grouping sets is one input column or NULL, so that column's companion serves it. */
  private LogicalPlan shareCompanions(LogicalPlan.Expand expand) {
    for (int index : listDecimalIndexes(expand.added())) {
      for (List<Expression> row : expand.rows()) {
        if (scales.findCompanion(row.get(index)) instanceof Expression companion) {
          scales.defineCompanion(expand.added().get(index), companion);
        }
      }
    }
    return expand;
  }

  private LogicalPlan extendUnion(LogicalPlan.Union union) {
    List<Integer> indexes = listVaryingIndexes(union.inputColumns(), union.outputs());
    return indexes.isEmpty() ? union : extendBranches(union, indexes);
  }

  /** The step is rewritten before its result is known, so every decimal has a companion. */
  private LogicalPlan extendRecursion(LogicalPlan.Recursion recursion) {
    LogicalPlan.Union union =
        extendBranches(
            new LogicalPlan.Union(
                recursion.getInputs(),
                List.of(recursion.anchorColumns(), recursion.stepColumns()),
                recursion.outputs()),
            listDecimalIndexes(recursion.outputs()));
    return new LogicalPlan.Recursion(
        union.inputs().getFirst(),
        union.inputColumns().getFirst(),
        union.inputs().getLast(),
        union.inputColumns().getLast(),
        union.outputs());
  }

  private LogicalPlan.Union extendBranches(LogicalPlan.Union union, List<Integer> indexes) {
    List<LogicalPlan> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (LogicalPlan input : union.inputs()) {
      PlanBuilder builder = new PlanBuilder(context, input);
      inputColumns.add(
          builder.projectExpressions(
              appendCompanions(union.inputColumns().get(inputs.size()), indexes)));
      inputs.add(builder.buildPlan());
    }
    return new LogicalPlan.Union(
        inputs, inputColumns, allocateCompanions(union.outputs(), indexes));
  }

  private LogicalPlan extendTableFunction(LogicalPlan.TableFunction function) {
    List<Assignment<Call>> calls = new ArrayList<>(function.calls());
    for (Assignment<Call> assignment : function.calls()) {
      ColumnReference column = assignment.column();
      Call call = assignment.value();
      if (!hasDecimals(column)
          || call.arguments().stream()
              .allMatch(argument ->
                  !scales.hasOwnScale(argument)
                      && argument.type().getScalarType().scale() == column.type().scale())) {
        continue;
      }
      Expression first = scales.buildCompanion(call.getArgument(0));
      if (isArray(first)) {
        Call numbers = types.resolveCall(call.name(), first);
        calls.add(new Assignment<>(context.allocateColumn(numbers.type()), numbers));
        scales.defineCompanion(column, scales.parseScale(calls.getLast().column()));
      } else {
        scales.defineCompanion(column, buildSeriesScale(call, column, first));
      }
    }
    return new LogicalPlan.TableFunction(function.input(), calls, function.ordinality());
  }

  /** Each {@code element} of {@code generate_series} but the first is a sum with the step. */
  private Expression buildSeriesScale(Call series, Expression element, Expression startScale) {
    return series.arguments().size() < 3
        ? startScale
        : Expressions.createCall(
            FunctionNames.CASE,
            DataType.INTEGER,
            types.resolveCall(FunctionNames.EQUAL, element, series.getArgument(0)),
            startScale,
            types.resolveCall(
                "greatest", startScale, scales.buildCompanion(series.getArgument(2))));
  }

  private List<Integer> listVaryingIndexes(
      List<? extends List<? extends Expression>> rows, List<ColumnReference> outputs) {
    return listDecimalIndexes(outputs).stream()
        .filter(index -> rows.stream().anyMatch(row -> scales.hasCompanion(row.get(index))))
        .toList();
  }

  private static List<Integer> listDecimalIndexes(List<ColumnReference> columns) {
    return IntStream.range(0, columns.size())
        .filter(index -> hasDecimals(columns.get(index)))
        .boxed()
        .toList();
  }

  private List<Expression> appendCompanions(List<? extends Expression> row, List<Integer> indexes) {
    return Plans.concatenateLists(
        row, indexes.stream().map(index -> scales.buildCompanion(row.get(index))).toList());
  }

  /** Returns {@code columns} followed by new companions of those at {@code indexes}. */
  private List<ColumnReference> allocateCompanions(
      List<ColumnReference> columns, List<Integer> indexes) {
    return Plans.concatenateLists(
        columns, indexes.stream().map(index -> allocateCompanion(columns.get(index))).toList());
  }

  private ColumnReference allocateCompanion(ColumnReference column) {
    ColumnReference companion =
        context.allocateColumn(
            isArray(column) ? column.type().withScalarType(DataType.JSONB) : DataType.INTEGER);
    scales.defineCompanion(column, companion);
    return companion;
  }
}
