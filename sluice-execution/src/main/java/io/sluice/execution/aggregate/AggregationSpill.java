package io.sluice.execution.aggregate;

import io.sluice.columnar.Batch;
import io.sluice.columnar.DataType;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.VectorRows;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.execution.spill.PartitionedSpiller;
import io.sluice.execution.spill.SpillContext;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The spilled tables of one operator. States are partitioned by their keys. The pairs of each
 * DISTINCT input are partitioned by keys and values, so that a single group can exceed memory.
 */
final class AggregationSpill implements AutoCloseable {
  private final AggregationPlan plan;
  private final OperatorContext context;
  private final int level;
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

  AggregationSpill(AggregationPlan plan, OperatorContext context, int level) {
    this.plan = plan;
    this.context = context;
    this.level = level;
    this.states = createSpiller(plan.stateRowTypes);
    this.pairs = new PartitionedSpiller[plan.distinctInputs.length];
    Arrays.setAll(pairs, index -> createSpiller(plan.getPairTypes(index)));
    for (int call = 0; call < plan.specs.length; call++) {
      if (plan.holisticCalls[call]) {
        holisticSpills.add(new HolisticSpill(plan, call, context));
      }
    }
  }

  /**
   * Starts to write the groups of a table from {@code firstGroup} on.
   *
   * @param includePairs whether more rows may follow, so that DISTINCT calls need their pairs
   *     instead of their states
   */
  void startTable(int firstGroup, boolean includePairs) {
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
      Batch batch = table.readDistinctPairs(nextDistinctInput);
      if (batch == null) {
        spiller.flushBuffers();
        nextDistinctInput++;
      } else {
        appendBatch(spiller, batch, batch.getColumnCount());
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
        pairs[inputIndex], plan.createDeduplicationPlan(inputIndex), context, level + 1);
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
  SpillReplay replayStates() {
    return new SpillReplay(states, plan.createMergePlan(), context, level + 1);
  }

  @Override
  public void close() {
    if (holisticReplay != null) {
      holisticReplay.close();
    }
    holisticSpills.forEach(HolisticSpill::close);
    states.close();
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
    return new PartitionedSpiller(spillContext, types, level, context.getWaker());
  }

  private void appendBatch(PartitionedSpiller spiller, Batch batch, int keyCount) {
    VectorHasher.hashRows(batch, Arrays.copyOf(VectorRows.getIdentity(), keyCount), hashes);
    spiller.appendBatch(batch, hashes);
  }
}
