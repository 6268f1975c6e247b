package io.sluice.sql.optimizer;

import static io.sluice.plan.Expressions.replaceColumns;

import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.SortKey;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Aggregate;
import io.sluice.sql.logical.LogicalPlan.DependentJoin;
import io.sluice.sql.logical.LogicalPlan.Expand;
import io.sluice.sql.logical.LogicalPlan.Filter;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.logical.LogicalPlan.Limit;
import io.sluice.sql.logical.LogicalPlan.Project;
import io.sluice.sql.logical.LogicalPlan.Scan;
import io.sluice.sql.logical.LogicalPlan.Sort;
import io.sluice.sql.logical.LogicalPlan.TableFunction;
import io.sluice.sql.logical.LogicalPlan.Union;
import io.sluice.sql.logical.LogicalPlan.ValuesList;
import io.sluice.sql.logical.LogicalPlan.VirtualScan;
import io.sluice.sql.logical.LogicalPlan.Window;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one plan node with other inputs and expressions. This is the only code in the optimizer
 * that lists every field of every node.
 */
public final class PlanRewriter {
  private final UnaryOperator<LogicalPlan> inputMapper;
  private final UnaryOperator<Expression> expressionMapper;
  private final UnaryOperator<ColumnReference> columnMapper;

  /**
   * @param columnMapper applies to the columns that the node defines or uses as keys
   */
  private PlanRewriter(
      UnaryOperator<LogicalPlan> inputMapper,
      UnaryOperator<Expression> expressionMapper,
      UnaryOperator<ColumnReference> columnMapper) {
    this.inputMapper = inputMapper;
    this.expressionMapper = expressionMapper;
    this.columnMapper = columnMapper;
  }

  public static LogicalPlan mapInputs(LogicalPlan plan, UnaryOperator<LogicalPlan> mapper) {
    return new PlanRewriter(mapper, UnaryOperator.identity(), UnaryOperator.identity())
        .rewriteNode(plan);
  }

  /** Returns {@code plan} with {@code replacement} in place of the instance {@code target}. */
  public static LogicalPlan replaceNode(
      LogicalPlan plan, LogicalPlan target, LogicalPlan replacement) {
    return plan == target
        ? replacement
        : mapInputs(plan, input -> replaceNode(input, target, replacement));
  }

  /** Rewrites the expressions of {@code plan} itself, not those of its inputs. */
  public static LogicalPlan mapExpressions(LogicalPlan plan, UnaryOperator<Expression> mapper) {
    return new PlanRewriter(UnaryOperator.identity(), mapper, UnaryOperator.identity())
        .rewriteNode(plan);
  }

  /** Rewrites the expressions of {@code plan} and of its descendants. */
  public static LogicalPlan mapAllExpressions(LogicalPlan plan, UnaryOperator<Expression> mapper) {
    return new PlanRewriter(
            input -> mapAllExpressions(input, mapper), mapper, UnaryOperator.identity())
        .rewriteNode(plan);
  }

  /** Renames every column that {@code plan} and its descendants define or use. */
  static LogicalPlan renameColumns(LogicalPlan plan, UnaryOperator<ColumnReference> mapper) {
    return new PlanRewriter(
            input -> renameColumns(input, mapper),
            expression -> replaceColumns(expression, mapper),
            mapper)
        .rewriteNode(plan);
  }

  /** Passes each expression of {@code plan} itself to {@code visitor}. */
  static void visitExpressions(LogicalPlan plan, Consumer<Expression> visitor) {
    mapExpressions(
        plan,
        expression -> {
          visitor.accept(expression);
          return expression;
        });
  }

  private LogicalPlan rewriteNode(LogicalPlan plan) {
    PlanningBudget.checkDeadline();
    return switch (plan) {
      case Scan scan -> new Scan(scan.tableName(), scan.columns(), mapColumns(scan.outputs()));
      case VirtualScan scan ->
          new VirtualScan(scan.tableName(), scan.columns(), mapColumns(scan.outputs()));
      case LogicalPlan.SpoolScan scan ->
          new LogicalPlan.SpoolScan(
              scan.spoolId(), scan.source(), scan.sourceColumns(), mapColumns(scan.outputs()));
      case LogicalPlan.RecursionScan scan ->
          new LogicalPlan.RecursionScan(scan.readsAllRows(), mapColumns(scan.outputs()));
      case LogicalPlan.Recursion recursion ->
          new LogicalPlan.Recursion(
              inputMapper.apply(recursion.anchor()),
              mapColumns(recursion.anchorColumns()),
              inputMapper.apply(recursion.step()),
              mapColumns(recursion.stepColumns()),
              mapColumns(recursion.outputs()));
      case ValuesList values ->
          new ValuesList(mapRows(values.rows()), mapColumns(values.outputs()));
      case Filter filter ->
          new Filter(mapInput(filter), expressionMapper.apply(filter.predicate()));
      case Project project ->
          new Project(mapInput(project), mapAssignments(project.assignments(), expressionMapper));
      case Expand expand ->
          new Expand(mapInput(expand), mapRows(expand.rows()), mapColumns(expand.added()));
      case TableFunction function ->
          new TableFunction(
              mapInput(function),
              mapAssignments(
                  function.calls(),
                  call -> new Call(call.name(), mapList(call.arguments()), call.type())),
              mapOptionalColumn(function.ordinality()));
      case Aggregate aggregate ->
          new Aggregate(
              mapInput(aggregate),
              mapColumns(aggregate.keys()),
              mapAssignments(aggregate.calls(), call -> call.mapExpressions(expressionMapper)));
      case Window window ->
          new Window(
              mapInput(window),
              mapColumns(window.partitionKeys()),
              mapSortKeys(window.orderKeys()),
              mapSortKeys(window.tieBreakers()),
              mapAssignments(window.calls(), call -> call.mapExpressions(expressionMapper)));
      case Sort sort ->
          new Sort(mapInput(sort), mapSortKeys(sort.keys()), mapColumns(sort.tieBreakers()));
      case LogicalPlan.WithReference reference ->
          new LogicalPlan.WithReference(
              mapInput(reference),
              reference.queryId(),
              reference.isVolatile(),
              mapColumns(reference.columns()));
      case Limit limit ->
          new Limit(mapInput(limit), mapOptional(limit.offset()), mapOptional(limit.limit()));
      case Union union ->
          new Union(
              union.inputs().stream().map(inputMapper).toList(),
              union.inputColumns().stream().map(this::mapColumns).toList(),
              mapColumns(union.outputs()));
      case Join join ->
          new Join(
              join.type(),
              inputMapper.apply(join.left()),
              inputMapper.apply(join.right()),
              expressionMapper.apply(join.condition()),
              mapOptionalColumn(join.mark()));
      case DependentJoin join ->
          new DependentJoin(
              join.kind(),
              inputMapper.apply(join.left()),
              inputMapper.apply(join.right()),
              expressionMapper.apply(join.condition()),
              mapOptionalColumn(join.mark()));
    };
  }

  private LogicalPlan mapInput(LogicalPlan.Unary plan) {
    return inputMapper.apply(plan.input());
  }

  private <T> List<Assignment<T>> mapAssignments(
      List<Assignment<T>> assignments, UnaryOperator<T> mapper) {
    return assignments.stream()
        .map(
            each -> new Assignment<>(columnMapper.apply(each.column()), mapper.apply(each.value())))
        .toList();
  }

  private List<SortKey> mapSortKeys(List<SortKey> keys) {
    return keys.stream().map(key -> key.withColumn(columnMapper.apply(key.column()))).toList();
  }

  private List<List<Expression>> mapRows(List<List<Expression>> rows) {
    return rows.stream().map(this::mapList).toList();
  }

  private List<Expression> mapList(List<Expression> expressions) {
    return expressions.stream().map(expressionMapper).toList();
  }

  private List<ColumnReference> mapColumns(List<ColumnReference> columns) {
    return columns.stream().map(columnMapper).toList();
  }

  private @Nullable Expression mapOptional(@Nullable Expression expression) {
    return expression == null ? null : expressionMapper.apply(expression);
  }

  private @Nullable ColumnReference mapOptionalColumn(@Nullable ColumnReference column) {
    return column == null ? null : columnMapper.apply(column);
  }
}
