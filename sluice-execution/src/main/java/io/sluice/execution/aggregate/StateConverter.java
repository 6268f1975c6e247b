package io.sluice.execution.aggregate;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.aggregate.call.Aggregator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.operator.QueryContext;
import io.sluice.execution.state.StateArena;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the output of an aggregation from {@link StateBatch} rows that are each a whole group.
 * It reads only the state columns that a requested output needs.
 */
public final class StateConverter {
  private final AggregationPlan plan;
  private final QueryContext query;
  private final StateArena arena;
  private final @Nullable Aggregator[] aggregators;
  private final FlatVector[] results;
  private final GroupAssignment groups = new GroupAssignment();

  /** Creates a converter that lives until {@code arena} is released. */
  public StateConverter(AggregationPlan plan, QueryContext query, StateArena arena) {
    this.plan = plan;
    this.query = query;
    this.arena = arena;
    this.aggregators = new Aggregator[plan.specs.length];
    this.results = AggregationTable.createVectors(plan.resultTypes, arena);
  }

  /** Returns whether {@code plan} has keys, and results that are cheap to compute. */
  public static boolean supportsPlan(AggregationPlan plan) {
    return plan.convertsUniqueStates;
  }

  /** Returns whether the output is that of a partial step, and so equals the states. */
  public boolean writesStates() {
    return plan.writesStates;
  }

  public int getOutputColumnCount() {
    return plan.writesStates
        ? plan.stateRowTypes.size()
        : plan.keyIndexes.length + aggregators.length;
  }

  /**
   * Returns one output column, which is valid until it is computed again.
   *
   * @param stateColumns returns {@code rowCount} rows of the state column with an index
   */
  public ColumnVector computeColumn(
      int outputIndex, int rowCount, IntFunction<ColumnVector> stateColumns) {
    int call = outputIndex - plan.keyIndexes.length;
    if (call < 0 || plan.writesStates) {
      return stateColumns.apply(outputIndex);
    }
    if (plan.endsStateWithResult[call]) {
      return stateColumns.apply(plan.spilledStateIndexes[call + 1] - 1);
    }
    Aggregator aggregator = aggregators[call];
    if (aggregator == null) {
      aggregator = aggregators[call] = plan.specs[call].createAggregator(query, arena);
    }
    ColumnVector[] states = new ColumnVector[plan.specs[call].stateTypes.size()];
    Arrays.setAll(states, index -> stateColumns.apply(plan.spilledStateIndexes[call] + index));
    aggregator.ensureGroupCount(rowCount);
    aggregator.clearGroups(rowCount);
    groups.setGroupIds(VectorRows.getIdentity(), rowCount);
    aggregator.mergeStates(states, groups);
    results[call].clear();
    return aggregator.getAccumulator().readResults(0, rowCount, results[call]);
  }
}
