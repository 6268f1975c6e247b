package io.sluice.execution.reuse;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.execution.aggregate.AggregationPlan;
import io.sluice.execution.aggregate.MergingAggregation;
import io.sluice.execution.aggregate.StateBatch;
import io.sluice.execution.aggregate.StateBuilder;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.io.Clock;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.storage.segment.CompactVector;
import io.sluice.storage.segment.DictionaryDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Computes one state from other states and from rows, in bounded steps. */
final class StateComputation {

  /**
   * A page saves about a nanosecond for each byte, and a state at least that for each row, with
   * more for the wide and numerous groups that make it large.
   */
  private static final int MAX_BYTES_PER_SOURCE_ROW = 3;

  /** A state of one batch costs a fixed time to merge, so only the larger limits apply to it. */
  private static final int MIN_BYTE_LIMIT = 16 << 10;

  private final Clock clock;

  private final StateBuilder builder;
  private final MergingAggregation operator;
  private final StateReader inputStates;
  private final Operator joinedStates;
  private final Operator inputRows;
  private final Map<Long, DictionaryDomain> domains;
  private final long sourceRowCount;
  private final long maxBytes;
  private final MemoryAccount memory;
  private final List<PartialState.Part> callParts = new ArrayList<>();

  /** These are merged first: bitmaps are abandoned if groups appear long before their values. */
  private final List<PartialState.Part> distinctParts = new ArrayList<>();

  private long stateRowCount;
  private long computeNanos;
  private boolean hasJoinedStates = true;
  private boolean isAbandoned;

  /**
   * Takes ownership of both operators.
   *
   * @param joinedStates a source of {@link StateBatch#CALL_STATES}
   * @param domains those whose codes the state may keep, which every reader of its key must have
   */
  StateComputation(
      AggregationPlan aggregation,
      OperatorContext context,
      StateReader inputStates,
      Operator joinedStates,
      Operator inputRows,
      Map<Long, DictionaryDomain> domains,
      long sourceRowCount,
      StateCache cache) {
    this.clock = cache.getClock();
    this.computeNanos = inputStates.getSourceNanos();
    this.builder = new StateBuilder(aggregation, context);
    this.operator = aggregation.createStateOperator(builder, context);
    operator.setExpectedRowCount(sourceRowCount);
    this.inputStates = inputStates;
    this.joinedStates = joinedStates;
    this.inputRows = inputRows;
    this.domains = domains;
    this.sourceRowCount = sourceRowCount;
    this.maxBytes =
        Math.min(
            cache.getMaxStateBytes(),
            Math.max(MIN_BYTE_LIMIT, MAX_BYTES_PER_SOURCE_ROW * sourceRowCount));
    this.memory = context.createMemoryAccount();
  }

  /**
   * Returns whether a state of {@code rowCount} rows may be rejected although those of its parts
   * are not.
   */
  static boolean isLimitedByPool(long rowCount, StateCache cache) {
    return MAX_BYTES_PER_SOURCE_ROW * rowCount > cache.getMaxStateBytes();
  }

  /** Adds the time that the rows of {@code joinedStates} took. */
  void addSourceNanos(long nanos) {
    computeNanos += nanos;
  }

  /** Returns IN_PROGRESS, BLOCKED or FINISHED. */
  OperatorStatus advance() {
    long startNanos = clock.getNanos();
    try {
      return advanceBuilder();
    } catch (QueryException _) {
      // The query's own operators may spill or filter out the failing row; otherwise they fail too.
      isAbandoned = true;
      return OperatorStatus.FINISHED;
    } finally {
      computeNanos += clock.getNanos() - startNanos;
    }
  }

  /** After FINISHED, returns the state, or a rejection if it is too large or has failed. */
  PartialState getState() {
    return isAbandoned
        ? PartialState.createRejection(sourceRowCount)
        : new PartialState(
            Stream.concat(distinctParts.stream(), callParts.stream()).toList(),
            sourceRowCount,
            computeNanos,
            memory.getReservedBytes(),
            builder.isCounted());
  }

  void close() {
    operator.close();
    memory.releaseAll();
    try {
      joinedStates.close();
    } finally {
      inputRows.close();
    }
  }

  private OperatorStatus advanceBuilder() {
    OperatorStatus status = operator.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      isAbandoned = !tryStoreOutput();
      return isAbandoned ? OperatorStatus.FINISHED : OperatorStatus.IN_PROGRESS;
    }
    if (status != OperatorStatus.NEEDS_INPUT) {
      return status;
    }
    StateBatch state = inputStates.readBatch();
    if (state != null) {
      operator.addState(state);
      return OperatorStatus.IN_PROGRESS;
    }
    if (hasJoinedStates) {
      status = joinedStates.advance();
      if (status == OperatorStatus.HAS_OUTPUT) {
        operator.addState(new StateBatch(StateBatch.CALL_STATES, joinedStates.getOutput()));
      }
      hasJoinedStates = status != OperatorStatus.FINISHED;
      return status == OperatorStatus.BLOCKED ? status : OperatorStatus.IN_PROGRESS;
    }
    status = inputRows.advance();
    if (status == OperatorStatus.HAS_OUTPUT) {
      operator.addInput(inputRows.getOutput());
    } else if (status == OperatorStatus.FINISHED) {
      operator.finishInput();
    }
    return status == OperatorStatus.BLOCKED ? status : OperatorStatus.IN_PROGRESS;
  }

  private boolean tryStoreOutput() {
    Batch batch = builder.getOutput();
    List<DataType> types = builder.getOutputTypes();
    List<CompactVector> columns = new ArrayList<>(types.size());
    Dictionary keys = builder.getKeyDictionary();
    if (keys != null && callParts.isEmpty()) {
      memory.reserve(keys.getValues().getRetainedBytes());
    }
    for (int index = 0; index < types.size(); index++) {
      columns.add(
          batch.getColumn(index) instanceof DictionaryVector encoded
                  && encoded.getDictionary() == keys
              ? CompactVector.copyCodes(encoded, memory::reserve)
              : CompactVector.copyVector(
                  batch.getColumn(index), types.get(index), domains, memory::reserve));
    }
    (builder.getDistinctIndex() == StateBatch.CALL_STATES ? callParts : distinctParts)
        .add(new PartialState.Part(builder.getDistinctIndex(), batch.getRowCount(), columns));
    stateRowCount += batch.getRowCount();
    return stateRowCount * StateBatch.MIN_REDUCTION <= sourceRowCount
        && memory.getReservedBytes() <= maxBytes;
  }
}
