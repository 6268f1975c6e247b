package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.columnar.ColumnVector;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.stream.Frame;
import io.sluice.runtime.stream.FrameSender;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The consumer nodes of one output. A target is a consumer node with its partitions or, for a
 * broadcast, all consumer nodes with one queue each. Thread-safe.
 */
final class ExchangeTargets {
  /** What follows the rows that are sent. */
  enum Flush {
    /** More rows. */
    PARTIAL,
    /** Only the rows of other buffers, since the producers have ended. */
    FINAL,
    /** No rows of this node. */
    LAST
  }

  private final ExchangeDefinition definition;
  private final StageLocation consumers;
  private final HashShares shares;
  private final @Nullable Inbox inbox;
  private final @Nullable FrameSender sender;
  private final Supplier<FrameEncoder> encoderFactory;

  /** By target. The monitor of an encoder keeps its frames in order until the sender has them. */
  @GuardedBy("this")
  private final @Nullable FrameEncoder[] encoders;

  /** The partition that gets all rows, or -1. */
  private final AtomicInteger gatheringPartition = new AtomicInteger(-1);

  /**
   * Creates the targets of one output.
   *
   * @param inbox the inbox on this node, if it has consumers
   * @param sender the streams to the other consumer nodes, if there are any
   */
  ExchangeTargets(
      ExchangeDefinition definition,
      StageLocation consumers,
      HashShares shares,
      @Nullable Inbox inbox,
      @Nullable FrameSender sender,
      Supplier<FrameEncoder> encoderFactory) {
    this.definition = definition;
    this.consumers = consumers;
    this.shares = definition.isLocal() ? HashShares.EQUAL : shares;
    this.inbox = inbox;
    this.sender = sender;
    this.encoderFactory = encoderFactory;
    this.encoders = new FrameEncoder[getTargetCount()];
  }

  int getTargetCount() {
    return definition.broadcast() ? 1 : consumers.nodes().size();
  }

  int getPartitionCount() {
    return definition.broadcast() ? 1 : consumers.partitionCount();
  }

  /** Returns this node's position among the consumer nodes, or -1. */
  int getOwnIndex() {
    return consumers.ownIndex();
  }

  @Nullable FrameSender getSender() {
    return sender;
  }

  HashShares getHashShares() {
    return shares;
  }

  int getGatheringPartition() {
    return gatheringPartition.get();
  }

  /** Sends all rows to the first partition of one node; see {@link QueryExchanges#gatherOutput}. */
  void gatherRows(int nodeIndex) {
    if (gatheringPartition.compareAndSet(-1, nodeIndex)) {
      FastPath.GATHERED_EXCHANGES.recordUse();
      if (sender != null) {
        sender.omitStreams(nodeIndex);
      }
      if (inbox != null && nodeIndex != getOwnIndex()) {
        inbox.omitRemoteProducers();
      }
    }
  }

  boolean hasStreams(int targetIndex) {
    return sender != null && (definition.broadcast() || targetIndex != getOwnIndex());
  }

  boolean hasInbox(int targetIndex) {
    return inbox != null && (definition.broadcast() || targetIndex == getOwnIndex());
  }

  /** Returns whether to send more; if not, calls {@code waker} when that may have changed. */
  boolean isWritable(Waker waker) {
    return (inbox == null || inbox.isWritable(waker))
        && (sender == null || sender.isWritable(waker));
  }

  /** Returns whether no consumer needs further rows. */
  boolean isClosed() {
    return (inbox == null || inbox.isClosed()) && (sender == null || sender.isComplete());
  }

  /** Sets the listener that is called whenever {@link #isClosed} may have become true. */
  void setCloseListener(Runnable listener) {
    if (inbox != null) {
      inbox.setCloseListener(listener);
    }
    if (sender != null) {
      sender.setCompletionListener(listener);
    }
  }

  /** Returns whether every remote consumer has answered; if not, calls {@code waker} later. */
  boolean isDelivered(Waker waker) {
    return sender == null || sender.isComplete(waker);
  }

  /** Sends {@code rows}, which {@code sections} cover in order, or no rows if there are none. */
  void sendFrame(int targetIndex, Batch rows, List<Section> sections, Flush flush) {
    FrameSender streams = Objects.requireNonNull(sender);
    if (streams.isComplete()) {
      return;
    }
    if (sections.isEmpty()) {
      if (flush == Flush.LAST) {
        queueFrame(streams, targetIndex, Frame.EMPTY, flush);
      }
    } else if (!rows.hasCodes()) {
      queueFrame(streams, targetIndex, getEncoder(targetIndex).encodeFrame(rows, sections), flush);
    } else {
      FrameEncoder encoder = getEncoder(targetIndex);
      synchronized (encoder) {
        queueFrame(streams, targetIndex, encoder.encodeFrame(rows, sections), flush);
      }
    }
  }

  /** Gives this node's consumers the batch that {@code batchFactory} returns for each section. */
  void addBatches(List<Section> sections, Function<Section, Batch> batchFactory, Flush flush) {
    Inbox target = Objects.requireNonNull(inbox);
    if (definition.broadcastScan() == null) {
      target.addBatches(
          sections, sections.stream().map(batchFactory).toList(), flush != Flush.PARTIAL);
    }
    if (flush == Flush.LAST) {
      target.finishLocalProducer();
    }
  }

  /** Gives this node's consumers a copy of a batch of a broadcast scan, with its codes. */
  void addScannedBatch(Batch batch) {
    if (inbox != null) {
      inbox.addBatches(
          List.of(new Section(0, 0, batch.getRowCount())),
          List.of(batch.copyBatch(acquireColumns())),
          false);
    }
  }

  /** Returns vectors to overwrite with a batch for this node's consumers. */
  @Nullable ColumnVector[] acquireColumns() {
    return Objects.requireNonNull(inbox).getRecycler().acquireColumns();
  }

  /** Drops the unsent frames. Idempotent. */
  void close() {
    synchronized (this) {
      Arrays.stream(encoders).filter(Objects::nonNull).forEach(FrameEncoder::close);
    }
    if (sender != null) {
      sender.close();
    }
  }

  private void queueFrame(FrameSender streams, int targetIndex, Frame frame, Flush flush) {
    int endIndex = definition.broadcast() ? consumers.nodes().size() : targetIndex + 1;
    for (int nodeIndex = targetIndex; nodeIndex < endIndex; nodeIndex++) {
      if (nodeIndex != getOwnIndex()) {
        streams.sendFrame(nodeIndex, frame, flush == Flush.LAST);
      }
    }
  }

  private synchronized FrameEncoder getEncoder(int targetIndex) {
    FrameEncoder encoder = Objects.requireNonNullElseGet(encoders[targetIndex], encoderFactory);
    encoders[targetIndex] = encoder;
    return encoder;
  }
}
