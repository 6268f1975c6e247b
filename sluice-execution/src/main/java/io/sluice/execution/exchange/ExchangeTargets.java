package io.sluice.execution.exchange;

import io.sluice.columnar.Batch;
import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.stream.Frame;
import io.sluice.runtime.stream.FrameSender;
import org.jspecify.annotations.Nullable;

/**
 * The consumer nodes of one output. A target is a consumer node with its partitions or, for a
 * broadcast, all consumer nodes with one queue each. Thread-safe.
 *
 * @param keepsCodes whether the inbox gets its rows through {@link #sendCodedBatch}
 * @param inbox the inbox on this node, if it has consumers
 * @param sender the streams to the other consumer nodes, if there are any
 */
record ExchangeTargets(
    boolean broadcast,
    boolean keepsCodes,
    StageLocation consumers,
    @Nullable Inbox inbox,
    @Nullable FrameSender sender) {

  /** Why buffered rows are sent. */
  enum Flush {
    /** More rows follow, so the buffers are kept. */
    PARTIAL,
    /** More rows follow, and the buffers are given up. */
    HANDOVER,
    /** The producers have ended, and other buffers remain. */
    FINAL,
    /** These are the last rows of this node. */
    LAST
  }

  int getTargetCount() {
    return broadcast ? 1 : consumers.nodes().size();
  }

  int getPartitionCount() {
    return broadcast ? 1 : consumers.partitionCount();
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

  /**
   * Sends the non-null {@code batches}, whose positions are their queue indexes at the target.
   * After a {@link Flush#PARTIAL} flush the caller may reuse them.
   */
  void sendBatches(int targetIndex, @Nullable Batch[] batches, Flush flush) {
    int ownIndex = consumers.ownIndex();
    if (sender != null && (broadcast || targetIndex != ownIndex) && !sender.isComplete()) {
      Frame frame = FrameLayout.encodeFrame(batches);
      int endIndex = broadcast ? consumers.nodes().size() : targetIndex + 1;
      for (int nodeIndex = targetIndex; nodeIndex < endIndex; nodeIndex++) {
        if (nodeIndex != ownIndex && (frame.length() > 0 || flush == Flush.LAST)) {
          sender.sendFrame(nodeIndex, frame, flush == Flush.LAST);
        }
      }
    }
    if (inbox != null && (broadcast || targetIndex == ownIndex)) {
      if (!keepsCodes) {
        if (flush == Flush.PARTIAL) {
          for (int index = 0; index < batches.length; index++) {
            if (batches[index] instanceof Batch batch) {
              batches[index] = batch.copyBatch(inbox.getRecycler().acquireColumns());
            }
          }
        }

        inbox.addBatches(batches, flush == Flush.FINAL || flush == Flush.LAST);
      }
      if (flush == Flush.LAST) {
        inbox.finishLocalProducer();
      }
    }
  }

  /** Gives this node's consumers of a broadcast a copy of {@code batch}. */
  void sendCodedBatch(Batch batch) {
    if (inbox != null) {
      inbox.addBatches(new Batch[] {batch.copyBatch(inbox.getRecycler().acquireColumns())}, false);
    }
  }
}
