package io.sluice.storage.scan;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.memory.MemoryGrant;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.storage.segment.RowGroupStream;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Streams row groups from a queue that it shares with other tasks, one chunk in each run. If memory
 * is refused, it frees its buffers and repeats the chunk once it has been granted what it needs.
 */
final class StreamTask implements ColdTask {
  private static final Duration SPILL_POLL_INTERVAL = Duration.ofMillis(100);

  private final RowGroupStream stream;
  private final Queue<BitSet> rowGroups;
  private final StreamBudget budget;
  private final StreamGate gate;
  private final QueryMemory memory;
  private final Function<Duration, CompletableFuture<Void>> delayFactory;
  private @Nullable Runnable leaseRelease;
  private boolean isOpen;
  private boolean hasBuffers;

  /**
   * Creates a task that takes batches from the thread-safe, ascending {@code rowGroups}.
   *
   * @param budget the budget of {@code stream}
   * @param leaseRelease ends the lease of the files' footers, if the stream has one
   */
  StreamTask(
      RowGroupStream stream,
      Queue<BitSet> rowGroups,
      StreamBudget budget,
      @Nullable Runnable leaseRelease,
      StreamGate gate,
      QueryMemory memory,
      Function<Duration, CompletableFuture<Void>> delayFactory) {
    this.memory = memory;
    this.delayFactory = delayFactory;
    this.stream = stream;
    this.rowGroups = rowGroups;
    this.budget = budget;
    this.leaseRelease = leaseRelease;
    this.gate = gate;
  }

  @Override
  public void run(Output output) {
    if (isFinished()) {
      closeStream();
      return;
    }
    if (!hasBuffers && !tryObtainBuffers(output)) {
      return;
    }
    budget.startChunk();
    try {
      readChunk(output);
      budget.releaseUnusedBytes();
    } catch (QueryException failure) {
      if (!budget.isRefused()) {
        throw failure;
      }
      if (budget.getPeakBytes() > memory.getMaxBytes()) {
        throw failure;
      }
      gate.recordRefusal();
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
    stream.releaseBuffers();
    budget.releaseUnusedBytes();
    leaveGate();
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
              new RowRun.Rows(chunk.columns(), chunk.mask(), null, null, null, -1),
              chunk.rowCount(),
              releaseAction));
    }
  }

  private void closeStream() {
    try {
      stream.close();
    } finally {
      budget.close();
      leaveGate();
      if (leaseRelease != null) {
        leaseRelease.run();
        leaseRelease = null;
      }
    }
  }

  /** Returns false if the task has to wait, and then runs again. */
  private boolean tryObtainBuffers(Output output) {
    long bytes = budget.getPeakBytes();
    if (!isOpen) {
      CompletableFuture<Void> retry =
          gate.checkSpillMargin(bytes) != null
              ? delayFactory.apply(SPILL_POLL_INTERVAL)
              : gate.tryOpenStream();
      if (retry != null) {
        output.addTaskAfter(retry, this);
        return false;
      }
      isOpen = true;
    }
    if (output.takeGrant(bytes) instanceof MemoryGrant grant) {
      budget.replaceGrant(grant, bytes);
      hasBuffers = true;
    }
    return hasBuffers;
  }

  private void leaveGate() {
    hasBuffers = false;
    if (isOpen) {
      isOpen = false;
      gate.closeStream();
    }
  }
}
