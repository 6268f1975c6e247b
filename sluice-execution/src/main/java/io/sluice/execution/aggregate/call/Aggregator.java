package io.sluice.execution.aggregate.call;

import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.execution.aggregate.accumulator.Accumulator;
import io.sluice.execution.aggregate.grouping.GroupAssignment;
import io.sluice.execution.aggregate.grouping.RowFilter;
import io.sluice.execution.operator.QueryContext;
import io.sluice.plan.Expression;
import io.sluice.plan.Expression.ColumnReference;
import io.sluice.runtime.scheduler.StepCancellation;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes one aggregate call for groups that are numbered from 0. Reading a state or a result does
 * not change it. A call passes at most {@link Batch#MAX_ROW_COUNT} rows.
 */
public final class Aggregator {
  private final AggregateSpec spec;
  private final Accumulator accumulator;
  private final QueryContext query;
  private final ColumnVector[] inputs;
  private @Nullable RowFilter inputFilter;
  private @Nullable RowFilter stateFilter;
  private @Nullable Map<Expression, DictionaryVector> constants;
  private long constantBytes;

  Aggregator(AggregateSpec spec, Accumulator accumulator, QueryContext query) {
    this.spec = spec;
    this.accumulator = accumulator;
    this.query = query;
    this.inputs = new ColumnVector[spec.inputs.length];
  }

  /** Makes the groups below {@code groupCount} exist. New groups have no rows. */
  public void ensureGroupCount(int groupCount) {
    accumulator.ensureGroupCount(groupCount);
  }

  /** Removes the rows of the groups below {@code groupCount}. */
  public void clearGroups(int groupCount) {
    accumulator.clearGroups(groupCount);
  }

  /** Adds each row that passes the call's FILTER to its group. */
  public void addRows(Batch batch, GroupAssignment groups) {
    if (inputFilter == null) {
      inputFilter = new RowFilter(inputs.length, accumulator.arena);
    }
    for (int index = 0; index < inputs.length; index++) {
      inputs[index] = getInput(spec.inputs[index], batch);
    }
    int rowCount = batch.getRowCount();
    if (constantBytes * rowCount <= Batch.TARGET_BYTE_COUNT) {
      inputFilter.selectAllRows(rowCount);
      addSelectedRows(inputFilter, batch, groups);
      return;
    }
    // The limit on the size of an operator's input does not count constants.
    int sliceLength = Accumulator.limitRowCount(rowCount, constantBytes);
    for (int start = 0; start < rowCount; start += sliceLength) {
      StepCancellation.checkCancellation();
      int[] rows = IntStream.range(start, Math.min(rowCount, start + sliceLength)).toArray();
      inputFilter.setRows(rows, rows.length, rowCount);
      addSelectedRows(inputFilter, batch, groups);
    }
  }

  private void addSelectedRows(RowFilter rows, Batch batch, GroupAssignment groups) {
    if (spec.filter != null) {
      rows.retainTrueRows(batch.getColumn(spec.filter.index()));
    }
    for (Expression input : spec.strictInputs) {
      rows.retainNonNullRows(getInput(input, batch));
    }
    if (rows.getRowCount() > 0) {
      accumulator.addRows(rows.selectColumns(inputs), rows.selectGroups(groups));
    }
  }

  /** Merges each row of {@code states}, which came from {@link #appendStates}, into its group. */
  public void mergeStates(ColumnVector[] states, GroupAssignment groups) {
    if (stateFilter == null) {
      stateFilter = new RowFilter(states.length, accumulator.arena);
    }
    stateFilter.selectAllRows(groups.getRowCount());
    stateFilter.retainNonNullRows(states[0]);
    if (stateFilter.getRowCount() > 0) {
      accumulator.mergeStates(stateFilter.selectColumns(states), stateFilter.selectGroups(groups));
    }
  }

  /** Appends one row per group to columns of {@code AggregateCatalog.getStateTypes}. */
  public void appendStates(int startGroup, int count, FlatVector[] targets) {
    accumulator.appendStates(startGroup, count, targets);
  }

  public void appendResults(int startGroup, int count, FlatVector target) {
    accumulator.appendResults(startGroup, count, target);
  }

  /** Returns the size of the constant arguments, which count as a part of each row. */
  public long measureConstants() {
    for (Expression input : spec.inputs) {
      if (!(input instanceof ColumnReference)) {
        getConstant(input);
      }
    }
    return constantBytes;
  }

  public Accumulator getAccumulator() {
    return accumulator;
  }

  private ColumnVector getInput(Expression input, Batch batch) {
    if (input instanceof ColumnReference column) {
      return batch.getColumn(column.index());
    }
    DictionaryVector constant = getConstant(input);
    // Nothing writes the codes, so they are all 0.
    constant.resetRows(constant.getDictionary(), batch.getRowCount());
    return constant;
  }

  private DictionaryVector getConstant(Expression input) {
    if (constants == null) {
      constants = new HashMap<>();
    }
    return constants.computeIfAbsent(input, this::createConstant);
  }

  private DictionaryVector createConstant(Expression expression) {
    FlatVector value = accumulator.arena.createVector(expression.type());
    value.appendValue(AggregateSpec.evaluateConstant(expression, query));
    constantBytes += value.getUsedBytes();
    DictionaryVector constant = new DictionaryVector();
    constant.resetRows(new Dictionary(value, true), 0);
    return constant;
  }
}
