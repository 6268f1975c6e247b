package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.stream.FrameSender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * The output that the sinks of one stage share on one node. Thread-safe.
 *
 * <p>A sink borrows a set of {@link PartitionBuffers} for one batch at a time. There are only as
 * many sets as sinks ever ran at once, a parked sink holds none, and the rows of small producers
 * leave together. The last sink to finish sends what remains.
 */
final class ExchangeOutput {
  private final IntSupplier bufferBytes;
  private final ExchangeDefinition definition;
  private final ExchangeTargets targets;
  private final QueryMemory memory;

  /** The buffers that are not borrowed, each with the thread that last used it. */
  @GuardedBy("this")
  private final List<FreeBuffers> freeBuffers = new ArrayList<>(0);

  @GuardedBy("this")
  private final List<Waker> producers = new ArrayList<>(0);

  @GuardedBy("this")
  private int unfinishedSinkCount;

  @GuardedBy("this")
  private int openSinkCount;

  private record FreeBuffers(PartitionBuffers buffers, Thread lastThread) {}

  ExchangeOutput(
      IntSupplier bufferBytes,
      ExchangeDefinition definition,
      int sinkCount,
      ExchangeTargets targets,
      QueryMemory memory) {
    this.bufferBytes = bufferBytes;
    this.definition = definition;
    this.targets = targets;
    this.memory = memory;
    this.unfinishedSinkCount = sinkCount;
    this.openSinkCount = sinkCount;
    targets.setCloseListener(this::stopProducersIfClosed);
  }

  ExchangeTargets getTargets() {
    return targets;
  }

  /**
   * Has {@code producer} woken when no consumer needs further rows. An instance that is parked on
   * its own input would otherwise keep that input, and all stages below it, running.
   */
  void addProducer(Waker producer) {
    synchronized (this) {
      producers.add(producer);
    }
    stopProducersIfClosed();
  }

  void appendBatch(Batch batch) {
    if (targets.keepsCodes()) {
      targets.sendCodedBatch(batch);
      if (targets.sender() == null) {
        return;
      }
    }
    PartitionBuffers buffers = borrowBuffers();
    try {
      buffers.appendBatch(batch, bufferBytes.getAsInt());
    } finally {
      synchronized (this) {
        freeBuffers.add(new FreeBuffers(buffers, Thread.currentThread()));
      }
    }
  }

  /** Records the end of one sink's input; returns whether that sink must send what remains. */
  synchronized boolean finishSink() {
    return --unfinishedSinkCount == 0;
  }

  /**
   * Sends one set of buffers after all sinks have finished; returns whether the streams have ended.
   */
  boolean flushNextBuffers() {
    PartitionBuffers buffers = borrowBuffers();
    boolean last;
    synchronized (this) {
      last = freeBuffers.isEmpty();
    }
    buffers.flushAll(last ? ExchangeTargets.Flush.LAST : ExchangeTargets.Flush.FINAL);
    return last;
  }

  void closeSink() {
    synchronized (this) {
      if (--openSinkCount > 0) {
        return;
      }
    }
    close();
  }

  /** Drops the unsent rows. Streams that have not ended never end. Idempotent. */
  void close() {
    synchronized (this) {
      freeBuffers.forEach(free -> free.buffers().close());
      freeBuffers.clear();
    }
    FrameSender sender = targets.sender();
    if (sender != null) {
      sender.close();
    }
  }

  private void stopProducersIfClosed() {
    if (!targets.isClosed()) {
      return;
    }
    List<Waker> wakers;
    synchronized (this) {
      wakers = unfinishedSinkCount > 0 ? List.copyOf(producers) : List.of();
      producers.clear();
    }
    wakers.forEach(Waker::wake);
  }

  /** Prefers the buffers that this thread used last, which are still in its core's cache. */
  private synchronized PartitionBuffers borrowBuffers() {
    if (freeBuffers.isEmpty()) {
      return new PartitionBuffers(definition, targets, memory.createAccount());
    }
    int index = freeBuffers.size() - 1;
    while (index > 0 && freeBuffers.get(index).lastThread() != Thread.currentThread()) {
      index--;
    }
    return freeBuffers.remove(index).buffers();
  }
}
