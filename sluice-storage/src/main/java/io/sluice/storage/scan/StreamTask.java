package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.storage.segment.RowGroupStream;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Streams row groups from a queue that it shares with other tasks, one chunk in each run. If memory
 * is refused, it frees its buffers and repeats the chunk once the gate admits it.
 */
final class StreamTask implements ColdTask {
  private final RowGroupStream stream;
  private final Queue<BitSet> rowGroups;
  private final StreamBudget budget;
  private final StreamGate gate;
  private boolean hasBuffers;

  /**
   * Creates a task that takes batches from the thread-safe, ascending {@code rowGroups}.
   *
   * @param budget the budget of {@code stream}
   */
  StreamTask(RowGroupStream stream, Queue<BitSet> rowGroups, StreamBudget budget, StreamGate gate) {
    this.stream = stream;
    this.rowGroups = rowGroups;
    this.budget = budget;
    this.gate = gate;
  }

  @Override
  public void run(Output output) {
    if (isFinished()) {
      closeStream();
      return;
    }
    hasBuffers = true;
    if (!gate.isOpen(budget)) {
      CompletableFuture<Void> admission = gate.requestBuffers(budget, this::isFinished);
      if (!admission.isDone() || !gate.isOpen(budget)) {
        output.addTaskAfter(admission, this);
        return;
      }
    }
    budget.startChunk();
    try {
      readChunk(output);
      budget.releaseSpareBytes();
      if (gate.recordChunk(budget)) {
        releaseBuffers();
      }
    } catch (QueryException failure) {
      if (!budget.isRefused()) {
        throw failure;
      }
      gate.recordRefusal(budget, failure);
      releaseBuffers();
    }
    output.addTasks(List.of(this));
  }

  @Override
  public boolean hasBuffers() {
    return hasBuffers;
  }

  @Override
  public void releaseBuffers() {
    hasBuffers = false;
    stream.releaseBuffers();
    budget.releaseSpareBytes();
    gate.closeStream(budget);
  }

  @Override
  public void discard() {
    try {
      closeStream();
    } catch (QueryException _) {
      // The file changed while it was open, but no result depends on it any longer.
    }
  }

  private boolean isFinished() {
    return !stream.hasRemainingRows() && rowGroups.isEmpty();
  }

  private void readChunk(Output output) {
    if (!stream.hasRemainingRows()) {
      BitSet next = rowGroups.poll();
      if (next == null) {
        return;
      }
      stream.addRowGroups(next);
    }
    RowGroupStream.Chunk chunk = stream.peekChunk();
    if (chunk != null) {
      Runnable releaseAction = budget.reserveOutput(chunk.getRetainedBytes());
      stream.consumeChunk(chunk);
      output.addRun(
          new RowRun(
              new RowRun.Rows(chunk.columns(), chunk.mask(), null, null, -1),
              chunk.rowCount(),
              releaseAction));
    }
  }

  private void closeStream() {
    try {
      stream.close();
    } finally {
      budget.releaseSpareBytes();
      gate.closeStream(budget);
    }
  }
}
