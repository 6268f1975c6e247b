package io.sluice.sql.stage;

import static io.sluice.plan.Expressions.collectColumns;

import io.sluice.columnar.Column;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.Call;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.PlanNode;
import io.sluice.plan.QueryPlan;
import io.sluice.sql.budget.PlanningBudget;
import io.sluice.sql.logical.Assignment;
import io.sluice.sql.logical.ColumnAllocator;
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
import io.sluice.sql.optimizer.CardinalityEstimator;
import io.sluice.sql.optimizer.Plans;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans each logical node for the columns that its consumer requires. All forms of a plan visit the
 * scans in the same order, so they give them the same ids.
 */
public final class StagePlanner {
  private final ColumnAllocator allocator;
  private final CardinalityEstimator estimator;
  private final Topology topology;
  private final StageList stages;
  private final ScanPlanner scans;
  private final SpoolPlanner spools;
  private final Copartitioning copartitioning;
  private final @Nullable RecursionPlanner recursion;
  private int runtimeFilterCount;

  /** Describes the aggregation that is planned next, if a top-N reads it. */
  private @Nullable TopGroups topGroups;

  public StagePlanner(
      ColumnAllocator allocator, CardinalityEstimator estimator, Topology topology) {
    this(allocator, estimator, topology, null);
  }

  /** With {@code recursion}, creates the planner of that recursion's step. */
  StagePlanner(
      ColumnAllocator allocator,
      CardinalityEstimator estimator,
      Topology topology,
      @Nullable RecursionPlanner recursion) {
    this.recursion = recursion;
    this.allocator = allocator;
    this.estimator = estimator;
    this.topology = topology;
    this.stages = new StageList(topology.shardUse());
    this.copartitioning = new Copartitioning(estimator);
    Partitioning leafPartitioning =
        topology.isParallel() ? Partitioning.ARBITRARY : Partitioning.SINGLE;
    this.scans =
        new ScanPlanner(
            leafPartitioning,
            topology.shardUse() != Topology.ShardUse.NONE ? estimator::findShardKeyIndex : _ -> -1);
    this.spools = new SpoolPlanner(this, leafPartitioning);
  }

  /** Plans {@code root}, whose columns {@code outputs} are returned as {@code columns}. */
  public QueryPlan planStages(
      LogicalPlan root, List<ColumnReference> outputs, List<Column> columns) {
    Fragment result = planNode(root, Set.copyOf(outputs), true);
    return stages.finishPlan(spools.addWriters(result.projectColumns(outputs, outputs)), columns);
  }

  Topology getTopology() {
    return topology;
  }

  StageList getStages() {
    return stages;
  }

  Copartitioning getCopartitioning() {
    return copartitioning;
  }

  CardinalityEstimator getEstimator() {
    return estimator;
  }

  ColumnAllocator getAllocator() {
    return allocator;
  }

  int allocateRuntimeFilterId() {
    return runtimeFilterCount++;
  }

  /** Plans the input of an operator that ignores the order of rows. */
  Fragment planInput(LogicalPlan plan, Set<ColumnReference> required) {
    return planNode(plan, required, false);
  }

  /** Plans the input of {@code sort}, of which {@code limit} may need only the first rows. */
  Fragment planSortInput(Sort sort, Set<ColumnReference> required, @Nullable Limit limit) {
    topGroups = TopGroups.matchSort(sort, limit);
    return planInput(sort.input(), required);
  }

  /**
   * Returns a fragment with at least those of the {@code required} columns that {@code plan} has.
   *
   * @param ordered whether the consumer observes the order of rows
   */
  Fragment planNode(LogicalPlan plan, Set<ColumnReference> required, boolean ordered) {
    if (recursion != null && !Plans.dependsOnIteration(plan)) {
      return recursion.planInvariant(plan, required);
    }
    return switch (plan) {
      case Scan scan -> scans.planScan(scan, Expressions.TRUE, required);
      case Filter(Scan scan, Expression predicate) -> scans.planScan(scan, predicate, required);
      case LogicalPlan.SpoolScan scan -> spools.planReader(scan, required);
      case LogicalPlan.Recursion node -> new RecursionPlanner(this).planRecursion(node);
      case LogicalPlan.RecursionScan scan -> RecursionPlanner.planScan(scan);
      case VirtualScan scan ->
          new Fragment(
              new PlanNode.VirtualScan(scan.tableName(), scan.columns()),
              scan.outputs(),
              Partitioning.SINGLE);
      case ValuesList values ->
          new Fragment(
              new PlanNode.ValuesList(Expressions.getTypes(values.outputs()), values.rows()),
              values.outputs(),
              Partitioning.SINGLE);
      case Filter filter -> planFilter(filter, required, ordered);
      case Project project -> planProject(project, required, ordered);
      case Expand expand -> planExpand(expand, required, ordered);
      case TableFunction function -> planTableFunction(function, required, ordered);
      case Aggregate aggregate -> planAggregate(aggregate, required);
      case Join join -> new JoinPlanner(this).planJoin(join, required);
      case Union union -> planUnion(union, required, ordered);
      case Window window -> new OrderPlanner(this).planWindow(window, required, Expressions.TRUE);
      case Limit limit -> new OrderPlanner(this).planLimit(limit, required);
      case Sort sort ->
          ordered
              ? new OrderPlanner(this).planSort(sort, required, null)
              : planInput(sort.input(), required);
      case DependentJoin _, LogicalPlan.WithReference _ ->
          throw new IllegalStateException("plan is not optimized");
    };
  }

  /** Returns {@code required} together with the columns that {@code expressions} read. */
  static Set<ColumnReference> addRequired(
      Set<ColumnReference> required, Collection<? extends Expression> expressions) {
    PlanningBudget.chargeMemory((long) PlanningBudget.REFERENCE_BYTES * required.size());
    Set<ColumnReference> columns = new HashSet<>(required);
    expressions.forEach(expression -> collectColumns(expression, columns));
    return columns;
  }

  static <T> List<Assignment<T>> selectRequired(
      List<Assignment<T>> assignments, Set<ColumnReference> required) {
    return assignments.stream().filter(each -> required.contains(each.column())).toList();
  }

  static List<ColumnReference> getColumns(List<? extends Assignment<?>> assignments) {
    return assignments.stream().map(Assignment::column).toList();
  }

  private Fragment planAggregate(Aggregate aggregate, Set<ColumnReference> required) {
    TopGroups consumer = topGroups != null && topGroups.aggregate() == aggregate ? topGroups : null;
    topGroups = null;
    return new AggregatePlanner(this, aggregate, required, consumer).planAggregate();
  }

  private Fragment planFilter(Filter filter, Set<ColumnReference> required, boolean ordered) {
    Set<ColumnReference> columns = addRequired(required, List.of(filter.predicate()));
    Fragment input =
        filter.input() instanceof Window window
            ? new OrderPlanner(this).planWindow(window, columns, filter.predicate())
            : planNode(filter.input(), columns, ordered);
    List<ColumnReference> outputs = input.selectColumns(required);
    PlanNode node =
        new PlanNode.Filter(
            input.node(), input.resolveExpression(filter.predicate()), input.getIndexes(outputs));
    return new Fragment(node, outputs, input.partitioning());
  }

  private Fragment planProject(Project project, Set<ColumnReference> required, boolean ordered) {
    List<Assignment<Expression>> assignments = selectRequired(project.assignments(), required);
    List<Expression> values = assignments.stream().map(Assignment::value).toList();
    Fragment input = planNode(project.input(), addRequired(required, values), ordered);
    return assignments.isEmpty() ? input : input.addColumns(required, assignments);
  }

  private Fragment planExpand(Expand expand, Set<ColumnReference> required, boolean ordered) {
    List<Expression> values = expand.rows().stream().flatMap(List::stream).toList();
    Fragment input = planNode(expand.input(), addRequired(required, values), ordered);
    List<ColumnReference> kept = input.selectColumns(required);
    List<List<Expression>> projections =
        expand.rows().stream()
            .map(row -> input.resolveExpressions(Plans.<Expression>concatenateLists(kept, row)))
            .toList();
    return new Fragment(
        new PlanNode.Expand(input.node(), projections),
        Plans.concatenateLists(kept, expand.added()),
        input.partitioning());
  }

  private Fragment planTableFunction(
      TableFunction function, Set<ColumnReference> required, boolean ordered) {
    List<Call> calls = function.calls().stream().map(Assignment::value).toList();
    Set<ColumnReference> inputColumns = addRequired(required, calls);
    Fragment input = planNode(function.input(), inputColumns, ordered).retainColumns(inputColumns);
    List<ColumnReference> outputs =
        Plans.concatenateLists(input.columns(), getColumns(function.calls()));
    if (function.ordinality() != null) {
      outputs.add(function.ordinality());
    }
    List<Call> resolved = calls.stream().map(call -> (Call) input.resolveExpression(call)).toList();
    return new Fragment(
        new PlanNode.TableFunction(input.node(), resolved, function.ordinality() != null),
        outputs,
        input.partitioning());
  }

  private Fragment planUnion(Union union, Set<ColumnReference> required, boolean ordered) {
    List<ColumnReference> outputs = union.outputs().stream().filter(required::contains).toList();
    List<Fragment> inputs = new ArrayList<>();
    for (int index = 0; index < union.inputs().size(); index++) {
      List<ColumnReference> all = union.inputColumns().get(index);
      List<ColumnReference> sources =
          outputs.stream().map(output -> all.get(union.outputs().indexOf(output))).toList();
      inputs.add(
          planNode(union.inputs().get(index), Set.copyOf(sources), ordered)
              .projectColumns(outputs, sources));
    }
    boolean parallel = inputs.stream().anyMatch(Fragment::isParallel);
    List<PlanNode> nodes = new ArrayList<>();
    for (Fragment input : inputs) {
      nodes.add(
          input.isParallel() == parallel
              ? input.node()
              : stages.partitionRows(input, List.of()).node());
    }
    return new Fragment(
        new PlanNode.Union(nodes),
        outputs,
        parallel ? Partitioning.ARBITRARY : Partitioning.SINGLE);
  }
}
