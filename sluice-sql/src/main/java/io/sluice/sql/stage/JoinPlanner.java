package io.sluice.sql.stage;

import static io.sluice.plan.Expressions.combineConjuncts;

import io.sluice.columnar.Layout;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.plan.Expressions;
import io.sluice.plan.JoinKey;
import io.sluice.plan.JoinType;
import io.sluice.plan.PlanNode;
import io.sluice.plan.RuntimeFilter;
import io.sluice.plan.Stage;
import io.sluice.plan.TableScope;
import io.sluice.sql.logical.LogicalPlan;
import io.sluice.sql.logical.LogicalPlan.Join;
import io.sluice.sql.optimizer.Equality;
import io.sluice.sql.optimizer.Inequality;
import io.sluice.sql.optimizer.PartialCalls;
import io.sluice.sql.optimizer.Plans;
import io.sluice.sql.optimizer.RecursionStreaming;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans joins: their keys, how their inputs meet, and their runtime filters. */
final class JoinPlanner {

  private static final int STRING_WIDTH = 4;
  private static final double ALWAYS_BROADCAST_ROW_COUNT = 10_000;
  private static final double MAX_BROADCAST_ROW_COUNT = 20_000_000;

  /** A runtime filter that keeps more of the probe input than this costs more than it saves. */
  private static final double MAX_FILTER_SHARE = 0.6;

  /** A probe input of this size gets a runtime filter whenever the estimate could be wrong. */
  private static final double MIN_SPECULATIVE_FILTER_ROW_COUNT = 1_000_000;

  private final StagePlanner planner;

  /** One input of a join and its key columns. */
  private record Side(Fragment fragment, List<ColumnReference> keys) {
    Side withFragment(Fragment other) {
      return new Side(other, keys);
    }

    /** Returns the positions in {@code keys} of the columns that partition the input, if any do. */
    @Nullable List<Integer> findPartitionKeys() {
      return findPositions(fragment.partitioning().getGlobalHashKeys());
    }

    /** Like {@link #findPartitionKeys}, for the partitions of one worker. */
    @Nullable List<Integer> findLocalPartitionKeys() {
      return findPositions(fragment.partitioning().hashKeys());
    }

    boolean isShardKey(int position) {
      return fragment.partitioning().shardKeys().contains(keys.get(position));
    }

    private @Nullable List<Integer> findPositions(List<List<ColumnReference>> hashKeys) {
      return hashKeys.stream()
          .filter(keys::containsAll)
          .findFirst()
          .map(columns -> columns.stream().map(keys::indexOf).toList())
          .orElse(null);
    }
  }

  JoinPlanner(StagePlanner planner) {
    this.planner = planner;
  }

  Fragment planJoin(Join logicalJoin, Set<ColumnReference> required) {
    Join join = PartialCalls.addNullTestKeys(limitExistenceTest(logicalJoin));
    List<Equality> equalities = Equality.listEqualities(join);
    Set<ColumnReference> kept =
        StagePlanner.addRequired(required, Equality.listResidualConjuncts(join));
    planner.getCopartitioning().alignInputs(join, equalities);
    Side left =
        planSide(join.left(), PartialCalls.guardKeys(join, join.left(), Equality::left), kept);
    Side right =
        planSide(join.right(), PartialCalls.guardKeys(join, join.right(), Equality::right), kept);

    if (join.type() == JoinType.INNER
        && planner.getTopology().workerCount() > 1
        && planner.getTopology().scanWorkerCount() == 1
        && !isBroadcast(join, left, right)) {
      LogicalPlan probeInput = join.right();
      LogicalPlan buildInput = join.left();
      Join mirrored = new Join(join.type(), probeInput, buildInput, join.condition());
      Side probe = right;
      Side build = left;
      if (isBroadcast(mirrored, probe, build)
          && estimateSize(buildInput, build) < estimateSize(probeInput, probe)) {
        return joinSides(mirrored, probe, build, required);
      }
    }
    return joinSides(join, left, right, required);
  }

  /** An uncorrelated EXISTS needs only one row of its subquery, which may be endless. */
  private static Join limitExistenceTest(Join join) {
    boolean testsExistence =
        join.type() == JoinType.SEMI
            || join.type() == JoinType.ANTI
            || join.type() == JoinType.MARK;
    if (!testsExistence
        || Expressions.isVolatile(join.condition())
        || !Plans.readsOnly(join.condition(), Plans.getOutputSet(join.left()))) {
      return join;
    }
    LogicalPlan firstRow = new LogicalPlan.Limit(join.right(), null, Expressions.createBigint(1));
    return new Join(join.type(), join.left(), firstRow, join.condition(), join.mark());
  }

  private Fragment joinSides(Join join, Side left, Side right, Set<ColumnReference> required) {
    List<Equality> equalities = Equality.listEqualities(join);
    List<Expression> residual = Equality.listResidualConjuncts(join);
    StageList stages = planner.getStages();
    TableScope scope = chooseScope(join, left, right);
    if (scope == TableScope.STAGE) {
      if (!right.fragment().isParallel()) {
        right = right.withFragment(stages.partitionRows(right.fragment(), List.of()));
      }
    } else if (scope == TableScope.BROADCAST) {
      right = right.withFragment(stages.broadcastRows(right.fragment()));
    } else if (equalities.isEmpty() || runsInOnePartition(join, left, right)) {
      left = left.withFragment(stages.gatherRows(left.fragment()));
      right = right.withFragment(stages.gatherRows(right.fragment()));
    } else if (!left.fragment().isParallel() || !areMatchesOnOneWorker(left, right)) {
      List<Integer> positions = choosePartitionKeys(left, right);
      left = partitionSide(left, positions);
      right = partitionSide(right, positions);
    }

    List<JoinKey> keys = new ArrayList<>();
    List<RuntimeFilter> filters = new ArrayList<>();
    PlanNode probe = left.fragment().node();
    for (int index = 0; index < equalities.size(); index++) {
      Equality equality = equalities.get(index);
      int leftIndex = left.fragment().getIndex(left.keys().get(index));
      int rightIndex = right.fragment().getIndex(right.keys().get(index));
      keys.add(new JoinKey(leftIndex, rightIndex, equality.nullsMatch()));
      int filterId = planner.allocateRuntimeFilterId();
      if (isWorthFiltering(join, equality)
          && RuntimeFilters.attachFilter(probe, leftIndex, filterId) instanceof PlanNode filtered
          && !RuntimeFilters.canCauseError(filtered, filterId)) {
        probe = filtered;
        filters.add(new RuntimeFilter(filterId, index));
      }
    }

    List<ColumnReference> leftColumns = left.fragment().columns();
    for (int index = 0; index < residual.size(); index++) {
      if (findBoundedColumn(join, residual.get(index)) instanceof ColumnReference column) {
        int filterId = planner.allocateRuntimeFilterId();
        if (RuntimeFilters.attachToProbeScan(probe, left.fragment().getIndex(column), filterId)
            instanceof PlanNode filtered) {
          probe = filtered;
          filters.add(new RuntimeFilter(filterId, keys.size() + index));
        }
      }
    }
    List<ColumnReference> both = Plans.concatenateLists(leftColumns, right.fragment().columns());
    List<ColumnReference> layout =
        join.mark() == null ? both : Plans.concatenateLists(leftColumns, List.of(join.mark()));
    List<ColumnReference> outputs = join.getOutputs().stream().filter(required::contains).toList();
    PlanNode node =
        new PlanNode.Join(
            join.type(),
            probe,
            right.fragment().node(),
            keys,
            residual.isEmpty()
                ? null
                : Fragment.resolveExpression(combineConjuncts(residual), both),
            outputs.stream().map(column -> Fragment.getIndex(layout, column)).toList(),
            scope,
            filters);
    return new Fragment(node, outputs, derivePartitioning(join.type(), scope, left, right));
  }

  private Side planSide(LogicalPlan plan, List<Expression> keyValues, Set<ColumnReference> kept) {
    KeyColumns keyColumns = new KeyColumns(planner.getAllocator());
    List<ColumnReference> keys = keyColumns.addKeys(keyValues);
    Fragment input = planner.planInput(plan, StagePlanner.addRequired(kept, keyValues));
    return new Side(
        keyColumns.computeKeys(input).retainColumns(StagePlanner.addRequired(kept, keys)), keys);
  }

  private TableScope chooseScope(Join join, Side left, Side right) {
    if (!areMatchesOnOneWorker(left, right) || !left.fragment().isParallel()) {
      return isBroadcast(join, left, right) ? TableScope.BROADCAST : TableScope.INSTANCE;
    }
    List<Integer> positions = left.findLocalPartitionKeys();
    boolean isCopartitioned = positions != null && positions.equals(right.findLocalPartitionKeys());
    return isCopartitioned && !left.fragment().node().hasStageTable()
        ? TableScope.INSTANCE
        : TableScope.STAGE;
  }

  private boolean areMatchesOnOneWorker(Side left, Side right) {
    return planner.getTopology().workerCount() == 1
        || IntStream.range(0, left.keys().size())
            .anyMatch(position -> left.isShardKey(position) && right.isShardKey(position));
  }

  private boolean isBroadcast(Join join, Side left, Side right) {
    if (!left.fragment().isParallel() || join.type().tracksRightMatches()) {
      return false;
    }
    double buildRowCount = estimateRowCount(join.right());
    if (left.keys().isEmpty() || buildRowCount <= ALWAYS_BROADCAST_ROW_COUNT) {
      return true;
    }
    double buildSize = estimateSize(join.right(), right);
    double partitionedSize =
        (left.findPartitionKeys() == null ? estimateSize(join.left(), left) : 0)
            + (right.findPartitionKeys() == null ? buildSize : 0);
    // A stage that only scans drive runs on the workers that have splits.
    Topology topology = planner.getTopology();
    int nodeCount =
        Stage.listDrivingScans(left.fragment().node()).isEmpty()
            ? topology.workerCount()
            : topology.scanWorkerCount();
    return buildRowCount <= MAX_BROADCAST_ROW_COUNT
        && (nodeCount == 1 || buildSize * nodeCount < partitionedSize);
  }

  /** Returns the cost of exchanging the rows of {@code plan}, in units of a fixed-width value. */
  private double estimateSize(LogicalPlan plan, Side side) {
    return estimateRowCount(plan)
        * side.fragment().columns().stream()
            .mapToInt(column -> column.type().getLayout() == Layout.BYTES ? STRING_WIDTH : 1)
            .sum();
  }

  private boolean runsInOnePartition(Join join, Side left, Side right) {
    return !left.fragment().isParallel()
        && (!right.fragment().isParallel()
            // No sort can restore the order of such rows.
            || RecursionStreaming.isEndless(join.left())
            || estimateRowCount(join.right()) <= ALWAYS_BROADCAST_ROW_COUNT);
  }

  /** Prefers keys by which an input is already partitioned, so that its rows need not move. */
  private static List<Integer> choosePartitionKeys(Side left, Side right) {
    return Stream.of(left.findPartitionKeys(), right.findPartitionKeys())
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> IntStream.range(0, left.keys().size()).boxed().toList());
  }

  private Side partitionSide(Side side, List<Integer> positions) {
    List<ColumnReference> keys = positions.stream().map(side.keys()::get).toList();
    return side.fragment().partitioning().getGlobalHashKeys().contains(keys)
        ? side
        : side.withFragment(planner.getStages().partitionRows(side.fragment(), keys));
  }

  /** An input's shard and hash keys still hold unless the join fills them with NULLs. */
  private static Partitioning derivePartitioning(
      JoinType type, TableScope scope, Side left, Side right) {
    Partitioning result =
        left.fragment().isParallel() ? Partitioning.ARBITRARY : Partitioning.SINGLE;
    if (type.outputsLeftColumns() && !type.keepsUnmatchedRightRows()) {
      result = left.fragment().partitioning();
    }
    if (scope == TableScope.BROADCAST
        || !type.outputsRightColumns()
        || type.keepsUnmatchedLeftRows()) {
      return result;
    }
    Partitioning build = right.fragment().partitioning();
    return result.combineWith(
        scope == TableScope.INSTANCE ? build : Partitioning.createSharded(build.shardKeys()));
  }

  /**
   * The scan stops testing rows if the filter turns out useless, so only building it is at risk.
   */
  private boolean isWorthFiltering(Join join, Equality equality) {
    if (join.type().keepsUnmatchedLeftRows() || equality.nullsMatch()) {
      return false;
    }
    return planner.getEstimator().estimateMatchShare(join) <= MAX_FILTER_SHARE
        || (estimateRowCount(join.left()) >= MIN_SPECULATIVE_FILTER_ROW_COUNT
            && hasFilter(join.right()));
  }

  /**
   * Returns the left column that {@code conjunct} bounds by right values, if the bounds of a scan's
   * blocks can then exclude rows.
   */
  private static @Nullable ColumnReference findBoundedColumn(Join join, Expression conjunct) {
    return !join.type().keepsUnmatchedLeftRows()
            && Inequality.matchSides(
                    conjunct, Plans.getOutputSet(join.left()), Plans.getOutputSet(join.right()))
                instanceof Inequality(ColumnReference column, _, _, _)
            && (column.type().isInteger() || column.type().isDateOrTimestamp())
        ? column
        : null;
  }

  private static boolean hasFilter(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Filter
        || plan.getInputs().stream().anyMatch(JoinPlanner::hasFilter);
  }

  private double estimateRowCount(LogicalPlan plan) {
    return planner.getEstimator().estimateRowCount(plan);
  }
}
