package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.runtime.memory.QueryMemory;
import io.sluice.runtime.scheduler.Waker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The output that the sinks of one stage share on one node. Thread-safe.
 *
 * <p>A sink borrows a {@link Writer} for one batch, or a sealed {@link PartitionBuffer} for one
 * step of sending it. Every sink sends the sealed buffers before it asks for input. Buffers thus
 * number about as many as sinks ever ran at once, a parked sink holds none, and the rows of small
 * producers leave together. The last sink to finish sends what remains.
 */
final class ExchangeOutput {
  /** The frames that wait in a sender may fill this many buffers. */
  static final int SENDER_BUFFER_COUNT = 2;

  private final BufferBudget.Share share;
  private final ExchangeDefinition definition;
  private final ExchangeTargets targets;
  private final @Nullable ExchangeDictionaries dictionaries;
  private final QueryMemory memory;

  @GuardedBy("this")
  private final List<Writer> freeWriters = new ArrayList<>(0);

  @GuardedBy("this")
  private final ArrayDeque<PartitionBuffer> sealedBuffers = new ArrayDeque<>(0);

  @GuardedBy("this")
  private final ArrayDeque<PartitionBuffer> emptyBuffers = new ArrayDeque<>(0);

  @GuardedBy("this")
  private final List<Waker> producers = new ArrayList<>(0);

  @GuardedBy("this")
  private int unfinishedSinkCount;

  @GuardedBy("this")
  private int openSinkCount;

  @GuardedBy("this")
  private boolean isSenderCounted;

  private final class Writer {
    final Partitioner partitioner =
        new Partitioner(
            definition,
            targets,
            dictionaries == null
                ? null
                : new StringEncoder(dictionaries, definition.types().size(), memory));

    /** Null while the writer has no rows. */
    @Nullable PartitionBuffer buffer;

    @Nullable Thread lastThread;
    boolean isCounted;
  }

  ExchangeOutput(
      BufferBudget.Share share,
      ExchangeDefinition definition,
      int sinkCount,
      ExchangeTargets targets,
      @Nullable ExchangeDictionaries dictionaries,
      QueryMemory memory) {
    this.share = share;
    this.definition = definition;
    this.targets = targets;
    this.dictionaries = dictionaries;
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
    if (definition.broadcastScan() != null) {
      targets.addScannedBatch(batch);
      if (targets.getSender() == null) {
        return;
      }
    }
    Writer writer = borrowWriter();
    try {
      Batch rows = writer.partitioner.encodeBatch(batch);
      if (writer.buffer != null && !writer.buffer.acceptsBatch(rows)) {
        sealBuffer(writer);
      }
      PartitionBuffer buffer = Objects.requireNonNullElseGet(writer.buffer, this::takeEmptyBuffer);
      writer.buffer = buffer;
      writer.partitioner.appendBatch(rows, buffer);
      if (!writer.isCounted && buffer.getUsedBytes() >= BufferBudget.MIN_BUFFER_BYTES) {
        countBuffers(writer);
      }
      if (definition.eager() || buffer.isFull(share.getBufferBytes())) {
        sealBuffer(writer);
      }
    } finally {
      returnWriter(writer);
    }
  }

  /** Sends a part of a sealed buffer, or returns false if no buffer waits for that. */
  boolean trySendRows() {
    PartitionBuffer buffer = pollSealedBuffer();
    if (buffer != null) {
      sendRows(buffer, ExchangeTargets.Flush.PARTIAL);
    }
    return buffer != null;
  }

  /** Records the end of one sink's input; returns whether that sink must send what remains. */
  synchronized boolean finishSink() {
    if (--unfinishedSinkCount > 0) {
      return false;
    }
    closeWriters();
    if (sealedBuffers.isEmpty()) {
      sealedBuffers.add(takeEmptyBuffer());
    }
    return true;
  }

  /** Sends a part of what remains after all sinks have finished; returns whether that was all. */
  boolean sendRemainingRows() {
    PartitionBuffer buffer;
    boolean isLast;
    synchronized (this) {
      buffer = sealedBuffers.remove();
      isLast = sealedBuffers.isEmpty();
    }
    return sendRows(buffer, isLast ? ExchangeTargets.Flush.LAST : ExchangeTargets.Flush.FINAL)
        && isLast;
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
      closeWriters();
      sealedBuffers.forEach(PartitionBuffer::close);
      sealedBuffers.clear();
      emptyBuffers.forEach(PartitionBuffer::close);
      emptyBuffers.clear();
    }
    targets.close();
    share.close();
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

  /** Returns whether {@code buffer} is now empty. */
  private boolean sendRows(PartitionBuffer buffer, ExchangeTargets.Flush flush) {
    boolean isEmpty = false;
    try {
      isEmpty = buffer.sendRows(flush, share.getBufferBytes());
    } finally {
      synchronized (this) {
        (isEmpty ? emptyBuffers : sealedBuffers).push(buffer);
      }
    }
    return isEmpty;
  }

  private synchronized void closeWriters() {
    for (Writer writer : freeWriters) {
      writer.partitioner.close();
      sealBuffer(writer);
    }
    freeWriters.clear();
  }

  private synchronized void countBuffers(Writer writer) {
    share.addBuffers(
        1 + (isSenderCounted || targets.getSender() == null ? 0 : SENDER_BUFFER_COUNT));
    writer.isCounted = true;
    isSenderCounted = true;
  }

  private synchronized void sealBuffer(Writer writer) {
    if (writer.buffer != null) {
      sealedBuffers.add(writer.buffer);
      writer.buffer = null;
    }
  }

  private synchronized @Nullable PartitionBuffer pollSealedBuffer() {
    return sealedBuffers.poll();
  }

  private synchronized PartitionBuffer takeEmptyBuffer() {
    return emptyBuffers.isEmpty()
        ? new PartitionBuffer(definition, targets, memory.createAccount())
        : emptyBuffers.pop();
  }

  /** Prefers the writer that this thread used last, which is still in its core's cache. */
  private synchronized Writer borrowWriter() {
    if (freeWriters.isEmpty()) {
      return new Writer();
    }
    int index = freeWriters.size() - 1;
    while (index > 0 && freeWriters.get(index).lastThread != Thread.currentThread()) {
      index--;
    }
    return freeWriters.remove(index);
  }

  private synchronized void returnWriter(Writer writer) {
    writer.lastThread = Thread.currentThread();
    freeWriters.add(writer);
  }
}
