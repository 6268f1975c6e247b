package io.sluice.execution.sort;

import io.sluice.columnar.Batch;
import io.sluice.execution.operator.Operator;
import io.sluice.execution.operator.OperatorContext;
import io.sluice.execution.operator.OperatorStatus;
import io.sluice.runtime.memory.MemoryAccount;
import io.sluice.runtime.scheduler.WaitReason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Returns the first {@code limit} rows of its input in sorted order.
 *
 * <p>Rows collect in a buffer, which is drained in sorted order in three cases: into a new buffer
 * when it has far more rows than the limit, into a run on disk when memory is short, and to the
 * output at the end of an input that was never spilled. If memory becomes short during a compaction
 * or that output, even with a blocked consumer, the remaining rows go to disk.
 */
final class SortOperator implements Operator {
  /** The least number of rows beyond the limit for which a compaction is worth its fixed cost. */
  private static final int MIN_SURPLUS_ROW_COUNT = 512;

  /** Smaller buffers are kept whatever the memory pressure, which bounds the number of runs. */
  private static final long MIN_RUN_BYTES = 512 << 10;

  private enum State {
    READING,
    COMPACTING,
    SPILLING,
    EMITTING,
    MERGING
  }

  private final SortOrder order;
  private final long limit;
  private final @Nullable TopRowsFilter filter;
  private final OperatorContext context;
  private final MemoryAccount filterMemory;
  private State state = State.READING;
  private boolean inputFinished;
  private @Nullable SortBuffer buffer;
  private @Nullable SortBuffer drainedBuffer;
  private @Nullable SpilledRuns runs;
  private @Nullable Batch output;

  /** An input batch for which the buffer is still decoding a column. */
  private @Nullable Batch pendingInput;

  private long remainingRowCount;

  SortOperator(
      SortOrder order, long limit, @Nullable TopRowsFilter filter, OperatorContext context) {
    this.order = order;
    this.limit = limit;
    this.filter = filter;
    this.context = context;
    this.filterMemory = context.createMemoryAccount();
    this.remainingRowCount = limit;
  }

  @Override
  public OperatorStatus advance() {
    if (remainingRowCount == 0) {
      return OperatorStatus.FINISHED;
    }
    spillRemainingRowsIfRequested();
    return switch (state) {
      case READING -> chooseNextState();
      case COMPACTING, SPILLING, EMITTING -> drainBuffer(Objects.requireNonNull(drainedBuffer));
      case MERGING -> {
        SpilledRuns spilledRuns = Objects.requireNonNull(runs);
        OperatorStatus status = spilledRuns.advanceMerge();
        yield status == OperatorStatus.HAS_OUTPUT ? emitBatch(spilledRuns.getOutput()) : status;
      }
    };
  }

  @Override
  public boolean advanceIdleSpill() {
    spillRemainingRowsIfRequested();
    if (state != State.SPILLING || !inputFinished || !Objects.requireNonNull(runs).isWritable()) {
      return false;
    }
    drainBuffer(Objects.requireNonNull(drainedBuffer));
    return true;
  }

  @Override
  public void addInput(Batch input) {
    Batch rows = input;
    if (filter != null) {
      rows = filter.filterBatch(input);
      filterMemory.resizeReservation(filter.getRetainedBytes());
    }
    if (rows != null) {
      appendBatch(rows);
    }
  }

  @Override
  public void finishInput() {
    inputFinished = true;
  }

  @Override
  public Batch getOutput() {
    return Objects.requireNonNull(output);
  }

  @Override
  public void close() {
    filterMemory.releaseAll();
    if (buffer != null) {
      buffer.close();
    }
    if (drainedBuffer != null) {
      drainedBuffer.close();
    }
    if (runs != null) {
      runs.close();
    }
  }

  private void appendBatch(Batch batch) {
    if (buffer == null) {
      buffer = new SortBuffer(order, limit, context.getQuery().getMemory());
    }
    if (!buffer.tryAppendBatch(batch)) {
      pendingInput = batch;
      return;
    }
    pendingInput = null;

    if (buffer.getMemory().getReservedBytes() >= MIN_RUN_BYTES) {
      buffer.getMemory().markSpillable(context.getWaker());
    }
  }

  private OperatorStatus chooseNextState() {
    if (buffer == null) {
      if (!inputFinished) {
        return continueReading();
      }
      state = State.MERGING;
      return runs == null ? OperatorStatus.FINISHED : OperatorStatus.IN_PROGRESS;
    }
    if (inputFinished) {
      state = runs == null ? State.EMITTING : State.SPILLING;
    } else if (filter != null
        && buffer.getRowCount() - limit >= Math.max(limit, MIN_SURPLUS_ROW_COUNT)) {
      state = State.COMPACTING;
    } else if (mustSpillBuffer()) {
      state = State.SPILLING;
    } else {
      return continueReading();
    }
    if (state == State.SPILLING) {
      startRun();
    } else if (state == State.COMPACTING) {
      buffer.getMemory().markUnspillable();
    }
    drainedBuffer = buffer;
    buffer = null;
    return OperatorStatus.IN_PROGRESS;
  }

  private boolean mustSpillBuffer() {
    return buffer != null
        && (buffer.mustSpill() || context.displacesCache(buffer.getMemory().getReservedBytes()))
        && buffer.getMemory().getReservedBytes() >= MIN_RUN_BYTES;
  }

  private OperatorStatus continueReading() {
    if (pendingInput == null) {
      return OperatorStatus.NEEDS_INPUT;
    }
    appendBatch(pendingInput);
    return OperatorStatus.IN_PROGRESS;
  }

  private void startRun() {
    if (runs == null) {
      runs = new SpilledRuns(order, context);
    }
    runs.startRun();
  }

  /** Makes the rows that have not been emitted, or copied by a compaction, a run. */
  private void spillRemainingRowsIfRequested() {
    if (state == State.EMITTING
        && Objects.requireNonNull(drainedBuffer).getMemory().isSpillRequested()) {
      drainedBuffer.detachOutput();
      startRun();
      state = State.SPILLING;
    } else if (state == State.COMPACTING && mustSpillBuffer()) {
      SortBuffer source = Objects.requireNonNull(drainedBuffer);
      if (!source.isDrained()) {
        source.getMemory().markSpillable(context.getWaker());
        startRun();
        state = State.SPILLING;
      }
    }
  }

  private OperatorStatus drainBuffer(SortBuffer source) {
    if (source.isDrained()) {
      source.close();
      drainedBuffer = null;
      state = State.READING;
      return chooseNextState();
    }
    if (state == State.SPILLING && !Objects.requireNonNull(runs).isWritable()) {
      return context.blockOn(WaitReason.SPILL);
    }
    Batch batch = source.pollBatch(state == State.EMITTING);
    if (batch == null) {
      return OperatorStatus.IN_PROGRESS;
    }
    if (state == State.EMITTING) {
      return emitBatch(batch);
    }
    if (filter != null && source.isDrained() && source.getRowCount() >= limit) {
      filter.setBoundary(batch);
    }
    if (state == State.SPILLING) {
      Objects.requireNonNull(runs).appendBatch(batch);
    } else {
      appendBatch(batch);
    }
    return OperatorStatus.IN_PROGRESS;
  }

  private OperatorStatus emitBatch(Batch batch) {
    output =
        batch.getRowCount() <= remainingRowCount
            ? batch
            : LimitOperator.sliceBatch(batch, 0, (int) remainingRowCount);
    remainingRowCount -= output.getRowCount();
    return OperatorStatus.HAS_OUTPUT;
  }
}
