package io.sluice.runtime.stream;

import io.sluice.runtime.scheduler.Waker;
import io.sluice.runtime.transport.NodeAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel: one stream to each receiver. Thread-safe.
 *
 * <p>The frames that wait for credit or for the socket share one buffer. While any stream has no
 * such frame, its receiver may be idle, so a full buffer extends into a {@link LoanBudget.Loan}.
 */
public final class FrameSender extends Endpoint implements AutoCloseable {

  private record QueuedFrame(Frame frame, DataMessage.@Nullable Totals end) {}

  /** Created when the stream is first used, and dropped when its receiver closes it. */
  private static final class Stream {
    final ArrayDeque<QueuedFrame> backlog = new ArrayDeque<>(0);
    long sentFrameCount;
    long rowCount;
    long checksum;
    long sentOffset;
    long announcedOffset;
    long grantedOffset;

    /** The frames with content that are in the backlog, or that the transport holds. */
    int pendingFrameCount;
  }

  private final IntSupplier priority;
  private final @Nullable Stream[] streams;
  private final List<Waker> waiters = new ArrayList<>(0);
  private Runnable completionListener = () -> {};

  /** The bytes of the frames that the transport holds. They stay reserved after a close. */
  private long transportBytes;

  /** The open streams that have pending frames. */
  private int busyStreamCount;

  FrameSender(StreamService service, ChannelEnd end, IntSupplier priority) {
    super(service, end);
    this.priority = priority;
    this.streams = new Stream[end.peers().size()];
  }

  /**
   * Queues {@code frame} without waiting, or drops it if the receiver has closed the stream. The
   * caller bounds the queue through {@link #isWritable}.
   *
   * @param last whether the stream ends with this frame, which may then be {@link Frame#EMPTY}
   */
  public void sendFrame(int receiverIndex, Frame frame, boolean last) {
    synchronized (this) {
      if (!stopped && openPeers.get(receiverIndex)) {
        memory.reserve(frame.measureHeapBytes());
        queueFrame(receiverIndex, frame, last);
        updateLoan();
      }
    }
    runDeferredCalls();
  }

  /** Returns whether to send more; if not, calls {@code waker} when that may have changed. */
  public synchronized boolean isWritable(Waker waker) {
    return checkOrWait(hasCapacity(), waker);
  }

  /** Returns whether every receiver has verified its stream or has closed it early. */
  public synchronized boolean isComplete() {
    return openPeers.isEmpty();
  }

  /** Returns {@link #isComplete}; if false, calls {@code waker} when that may have changed. */
  public synchronized boolean isComplete(Waker waker) {
    return checkOrWait(openPeers.isEmpty(), waker);
  }

  /** Sets the listener that is called, without locks, if {@link #isComplete} becomes true later. */
  public synchronized void setCompletionListener(Runnable listener) {
    completionListener = listener;
  }

  /**
   * Ends all streams but the one to {@code keptIndex} without a message. They have had no frame,
   * and their receivers call {@link FrameReceiver#omitStreams}.
   */
  public void omitStreams(int keptIndex) {
    synchronized (this) {
      for (int index = 0; index < streams.length && !stopped; index++) {
        if (index != keptIndex && openPeers.get(index)) {
          closeStream(index);
        }
      }
    }
    runDeferredCalls();
  }

  /** Opens the links of all unfinished streams, so that a cut shows before they are needed. */
  public void probeLinks() {
    synchronized (this) {
      if (!stopped) {
        openPeers.stream()
            .forEach(peerIndex -> deferFlowMessage(FlowMessage.Kind.PROBE, peerIndex, 0));
      }
    }
    runDeferredCalls();
  }

  /** Drops the unsent frames. An unfinished stream never ends at its receiver. Idempotent. */
  @Override
  public void close() {
    synchronized (this) {
      stopped = true;
      Arrays.fill(streams, null);
      waiters.clear();
      memory.resizeReservation(transportBytes);
      loan.resizeLoan(0);
    }
    service.removeSender(this);
  }

  @Override
  StreamId createStreamId(int receiverIndex) {
    return new StreamId(end.id(), end.ownIndex(), receiverIndex);
  }

  @Override
  synchronized void acceptMessage(StreamMessage message) {
    FlowMessage flow = (FlowMessage) message;
    int receiverIndex = flow.streamId().receiverIndex();
    if (stopped || !openPeers.get(receiverIndex)) {
      return;
    }
    if (flow.kind() != FlowMessage.Kind.CREDIT) {
      closeStream(receiverIndex);
    } else if (streams[receiverIndex] instanceof Stream stream) {
      stream.grantedOffset = flow.offset();
      sendBacklog(receiverIndex, stream);
    }
  }

  private void closeStream(int receiverIndex) {
    openPeers.clear(receiverIndex);
    if (streams[receiverIndex] instanceof Stream stream) {
      streams[receiverIndex] = null;
      stream.backlog.forEach(unsent -> memory.release(unsent.frame().measureHeapBytes()));
      busyStreamCount -= stream.pendingFrameCount > 0 ? 1 : 0;
      updateLoan();
    }
    if (openPeers.isEmpty()) {
      deferCall(completionListener);
    }
    wakeWaiters();
  }

  /** Called when the transport no longer holds {@code frame}. */
  void releaseSentFrame(int receiverIndex, Frame frame) {
    synchronized (this) {
      transportBytes -= frame.measureHeapBytes();
      memory.release(frame.measureHeapBytes());
      if (streams[receiverIndex] instanceof Stream stream && --stream.pendingFrameCount == 0) {
        busyStreamCount--;
      }
      if (!stopped) {
        updateLoan();
        wakeWaiters();
      }
    }
    runDeferredCalls();
  }

  private boolean hasCapacity() {
    long excessBytes = memory.getReservedBytes() - end.bufferBytes().getAsInt();
    return excessBytes < 0
        || (busyStreamCount < openPeers.cardinality() && excessBytes < loan.computeLimitBytes());
  }

  private void updateLoan() {
    loan.resizeLoan(Math.max(0, memory.getReservedBytes() - end.bufferBytes().getAsInt()));
  }

  private void queueFrame(int receiverIndex, Frame frame, boolean last) {
    Stream stream = streams[receiverIndex];
    if (stream == null) {
      stream = new Stream();
      streams[receiverIndex] = stream;
    }
    stream.rowCount += frame.rowCount();
    stream.checksum += frame.checksum();
    if (frame.length() > 0 && stream.pendingFrameCount++ == 0) {
      busyStreamCount++;
    }
    stream.backlog.add(
        new QueuedFrame(
            frame, last ? new DataMessage.Totals(stream.rowCount, stream.checksum) : null));
    sendBacklog(receiverIndex, stream);
  }

  /** Sends the frames that need no further credit, and announces the next. */
  private void sendBacklog(int receiverIndex, Stream stream) {
    while (stream.backlog.peek() instanceof QueuedFrame(Frame frame, var totals)) {
      long endOffset = stream.sentOffset + frame.length();
      boolean lacksCredit = frame.length() > 0 && endOffset > stream.grantedOffset;
      if (lacksCredit && !tryUseAllowance(receiverIndex, stream, frame.length())) {
        if (stream.announcedOffset < endOffset) {
          announceBacklog(receiverIndex, stream);
        }
        return;
      }
      stream.backlog.remove();
      stream.sentOffset = endOffset;
      deferData(
          receiverIndex,
          new DataMessage(
              createStreamId(receiverIndex),
              stream.sentFrameCount++,
              lacksCredit,
              frame,
              totals,
              this));
    }
  }

  /** A receiver grants an announcement whole, so that ends with the stream's share of a buffer. */
  private void announceBacklog(int receiverIndex, Stream stream) {
    long byteCount = 0;
    for (QueuedFrame queued : stream.backlog) {
      if (byteCount > 0 && byteCount + queued.frame().length() > getShareBytes()) {
        break;
      }
      byteCount += queued.frame().length();
    }
    stream.announcedOffset = stream.sentOffset + byteCount;
    deferFlowMessage(FlowMessage.Kind.BACKLOG, receiverIndex, stream.announcedOffset);
  }

  private boolean tryUseAllowance(int receiverIndex, Stream stream, int byteCount) {
    return stream.announcedOffset == 0
        && stream.sentOffset + byteCount <= getShareBytes()
        && service
            .getAllowances()
            .tryAcquire(end.peers().get(receiverIndex), byteCount, stream.sentOffset);
  }

  private int getShareBytes() {
    return end.bufferBytes().getAsInt() / streams.length;
  }

  /**
   * The priority is read when the call runs; it never becomes more urgent, so frames stay in order.
   */
  private void deferData(int receiverIndex, DataMessage message) {
    transportBytes += message.frame().measureHeapBytes();
    NodeAddress peer = end.peers().get(receiverIndex);
    deferCall(() -> service.getTransport().send(peer, priority.getAsInt(), message));
  }

  private boolean checkOrWait(boolean condition, Waker waker) {
    if (!condition && !waiters.contains(waker)) {
      waiters.add(waker);
    }
    return condition;
  }

  /** Wakes the waiters once the sender is complete, or writable. */
  private void wakeWaiters() {
    if (!waiters.isEmpty() && (openPeers.isEmpty() || hasCapacity())) {
      List<Waker> wakers = List.copyOf(waiters);
      waiters.clear();
      deferCall(() -> wakers.forEach(Waker::wake));
    }
  }
}
