package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Layout;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.FastPath;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.execution.spill.SpillContext;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The spilled tables of one operator. States are partitioned by their keys.
 *
 * <p>With many groups, the spill is <em>by key</em>: so are the values of DISTINCT inputs, and
 * input rows that skip the table. Each partition then has whole groups, and is aggregated in one
 * pass. Otherwise the pairs of each DISTINCT input are partitioned by keys and values, so that a
 * single group can exceed memory.
 */
final class AggregationSpill implements AutoCloseable {
  /** With fewer groups, those of one partition may be as large as all together. */
  private static final int MIN_GROUP_COUNT_BY_KEY = 1 << 10;

  /** The buffered rows of a node's instances take this fraction of the query's memory. */
  private static final int BUFFER_DIVISOR = 8;

  /** And at most this fraction of its limit, so that they fit in the pool's reserve. */
  private static final int MAX_BUFFER_DIVISOR = 64;

  private final AggregationPlan plan;
  private final OperatorContext context;
  private final int level;
  private final boolean isByKey;
  private final long bufferBytes;
  private final PartitionedSpiller states;
  private final PartitionedSpiller[] pairs;
  private final List<HolisticSpill> holisticSpills = new ArrayList<>();
  private final long[] hashes = new long[Batch.MAX_ROW_COUNT];

  /** The progress of the table that is being written. */
  private int nextDistinctInput;

  private int nextHolisticIndex;
  private int nextGroup;
  private boolean writesPairs;
  private @Nullable HolisticReplay holisticReplay;
  private @Nullable PartitionedSpiller inputRows;

  /** Creates the spill of a first table, of which {@code openGroupCount} groups are unfinished. */
  AggregationSpill(AggregationPlan plan, OperatorContext context, int level, int openGroupCount) {
    this.isByKey = canSpillByKey(plan, openGroupCount);
    QueryMemory memory = context.getQuery().getMemory();
    this.bufferBytes =
        Math.min(
                memory.getReservedBytes() / BUFFER_DIVISOR,
                memory.getMaxBytes() / MAX_BUFFER_DIVISOR)
            / context.getInstanceId().localCount();
    this.plan = plan;
    this.context = context;
    this.level = level;
    this.states = createSpiller(plan.stateRowTypes);
    this.pairs = new PartitionedSpiller[plan.distinctInputs.length];
    Arrays.setAll(
        pairs,
        index ->
            createSpiller(isByKey ? plan.getDistinctStateTypes(index) : plan.getPairTypes(index)));
    for (int call = 0; call < plan.specs.length; call++) {
      if (plan.holisticCalls[call]) {
        holisticSpills.add(new HolisticSpill(plan, call, context));
      }
    }
  }

  static boolean canSpillByKey(AggregationPlan plan, int groupCount) {
    return !plan.collectsRows && groupCount >= MIN_GROUP_COUNT_BY_KEY;
  }

  boolean isByKey() {
    return isByKey;
  }

  /** Writes rows of the operator's input to a spill by key, or returns false if that must wait. */
  boolean tryWriteInput(Batch batch) {
    if (inputRows == null) {
      inputRows =
          createSpiller(
              IntStream.range(0, batch.getColumnCount())
                  .mapToObj(index -> getStorageType(batch.getColumn(index).getLayout()))
                  .toList());
    }
    if (!inputRows.isWritable()) {
      return false;
    }
    FastPath.SPILLED_INPUT_ROWS.recordUse();
    VectorHasher.hashRows(batch, plan.keyIndexes, hashes);
    inputRows.appendBatch(batch, hashes);
    return true;
  }

  private static DataType getStorageType(Layout layout) {
    return switch (layout) {
      case INT64 -> DataType.BIGINT;
      case INT128 -> DataType.UUID;
      case BYTES -> DataType.BYTEA;
    };
  }

  /**
   * Starts to write the groups of a table from {@code firstGroup} on.
   *
   * @param includePairs whether more rows may follow, so that DISTINCT calls need their pairs
   *     instead of their states
   */
  void startTable(int firstGroup, boolean includePairs) {
    if (inputRows != null) {
      inputRows.flushBuffers();
    }
    nextGroup = firstGroup;
    writesPairs = includePairs;
    nextDistinctInput = includePairs ? 0 : pairs.length;
    nextHolisticIndex = 0;
    holisticSpills.forEach(spill -> spill.startTable(firstGroup));
  }

  /** Writes one batch of {@code table}. Returns FINISHED once the table can be released. */
  OperatorStatus writeTable(CompleteTable table) {
    if (nextHolisticIndex < holisticSpills.size()) {
      return writeHolisticRows(holisticSpills.get(nextHolisticIndex), table);
    }
    boolean atPairs = nextDistinctInput < pairs.length;
    PartitionedSpiller spiller = atPairs ? pairs[nextDistinctInput] : states;
    if (!spiller.isWritable()) {
      return context.blockOn(WaitReason.SPILL);
    }
    if (atPairs) {
      Batch batch =
          isByKey
              ? table.readDistinctStates(nextDistinctInput)
              : table.readDistinctPairs(nextDistinctInput);
      if (batch == null) {
        spiller.flushBuffers();
        nextDistinctInput++;
      } else {
        appendBatch(spiller, batch, isByKey ? plan.keyIndexes.length : batch.getColumnCount());
      }
    } else if (nextGroup < table.getGroupCount()) {
      Batch batch = table.readStates(nextGroup, writesPairs);
      nextGroup += batch.getRowCount();
      appendBatch(spiller, batch, plan.keyIndexes.length);
    } else {
      spiller.flushBuffers();
      return OperatorStatus.FINISHED;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  /** Returns a source of the spilled pairs of a DISTINCT input, without duplicates. */
  SpillReplay replayPairs(int inputIndex) {
    return new SpillReplay(
        List.of(new SpillReplay.Source(pairs[inputIndex], AggregateOperator::addInput)),
        plan.createDeduplicationPlan(inputIndex),
        null,
        context,
        level + 1);
  }

  /** After the last table, adds the results of the holistic calls to the states, until FINISHED. */
  OperatorStatus finishHolisticCalls() {
    if (holisticSpills.isEmpty()) {
      states.flushBuffers();
      return OperatorStatus.FINISHED;
    }
    if (!states.isWritable()) {
      return context.blockOn(WaitReason.SPILL);
    }
    if (holisticReplay == null) {
      holisticReplay = holisticSpills.getLast().replayRows();
    }
    if (holisticReplay != null) {
      OperatorStatus status = holisticReplay.advance();
      if (status == OperatorStatus.HAS_OUTPUT) {
        appendBatch(states, holisticReplay.getOutput(), plan.keyIndexes.length);
        return OperatorStatus.IN_PROGRESS;
      }
      if (status != OperatorStatus.FINISHED) {
        return status;
      }
      holisticReplay.close();
      holisticReplay = null;
    }
    holisticSpills.removeLast().close();
    return OperatorStatus.IN_PROGRESS;
  }

  /** Returns a source of the operator's output. */
  SpillReplay replayStates(@Nullable TopGroupFilter filter) {
    List<SpillReplay.Source> sources = new ArrayList<>();
    if (!isByKey) {
      sources.add(new SpillReplay.Source(states, AggregateOperator::addInput));
      return new SpillReplay(sources, plan.createMergePlan(), filter, context, level + 1);
    }
    FastPath.SPILLS_BY_KEY.recordUse();
    sources.add(createStateSource(states, StateBatch.CALL_STATES, plan.countsDistinctValues));
    for (int index = 0; index < pairs.length; index++) {
      sources.add(createStateSource(pairs[index], index, false));
    }
    if (inputRows != null) {
      sources.add(new SpillReplay.Source(inputRows, AggregateOperator::addInput));
    }
    return new SpillReplay(sources, plan, filter, context, level + 1);
  }

  private static SpillReplay.Source createStateSource(
      PartitionedSpiller spiller, int distinctIndex, boolean isCounted) {
    return new SpillReplay.Source(
        spiller,
        (operator, rows) -> operator.addState(new StateBatch(distinctIndex, rows, isCounted)));
  }

  @Override
  public void close() {
    if (holisticReplay != null) {
      holisticReplay.close();
    }
    holisticSpills.forEach(HolisticSpill::close);
    states.close();
    if (inputRows != null) {
      inputRows.close();
    }
    for (PartitionedSpiller spiller : pairs) {
      spiller.close();
    }
  }

  private OperatorStatus writeHolisticRows(HolisticSpill spill, CompleteTable table) {
    if (!spill.isWritable()) {
      return context.blockOn(WaitReason.SPILL);
    }
    boolean isSpilledAsPairs = writesPairs && plan.distinctCalls[spill.getCallIndex()];
    if (isSpilledAsPairs || !spill.writeRows(table)) {
      nextHolisticIndex++;
    }
    return OperatorStatus.IN_PROGRESS;
  }

  private PartitionedSpiller createSpiller(List<DataType> types) {
    SpillContext spillContext = context.getQuery().getService(SpillContext.class);
    return new PartitionedSpiller(spillContext, types, level, bufferBytes, context.getWaker());
  }

  private void appendBatch(PartitionedSpiller spiller, Batch batch, int keyCount) {
    VectorHasher.hashRows(batch, Arrays.copyOf(VectorRows.getIdentity(), keyCount), hashes);
    spiller.appendBatch(batch, hashes);
  }
}
