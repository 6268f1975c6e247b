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
 * The sending end of a channel: one stream to each receiver, with a shared bound on the frames that
 * wait for credit or for the socket. Thread-safe.
 */
public final class FrameSender extends Endpoint implements AutoCloseable {

  /** Created when the stream is first used, and dropped when its receiver closes it. */
  private static final class Stream {
    final ArrayDeque<DataMessage> backlog = new ArrayDeque<>(0);
    long frameCount;
    long rowCount;
    long checksum;
    long initialBytes;
    long queuedOffset;
    long sentOffset;
  }

  private final IntSupplier priority;
  private final @Nullable Stream[] streams;
  private final List<Waker> waiters = new ArrayList<>(0);
  private Runnable completionListener = () -> {};

  /** The bytes of the frames that the transport holds. They stay reserved after a close. */
  private long transportBytes;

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
      }
    }
    runDeferredCalls();
  }

  /** Returns whether to send more; if not, calls {@code waker} when that may have changed. */
  public synchronized boolean isWritable(Waker waker) {
    return checkOrWait(memory.getReservedBytes() < end.bufferBytes().getAsInt(), waker);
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
    Stream stream = streams[receiverIndex];
    if (flow.kind() != FlowMessage.Kind.CREDIT) {
      openPeers.clear(receiverIndex);
      streams[receiverIndex] = null;
      if (stream != null) {
        stream.backlog.forEach(unsent -> memory.release(unsent.frame().measureHeapBytes()));
      }
      if (openPeers.isEmpty()) {
        deferCall(completionListener);
      }
      wakeWaiters();
    } else if (stream != null) {
      sendBacklog(receiverIndex, stream, flow.offset());
    }
  }

  /** Called when the transport no longer holds a frame of {@code byteCount} bytes. */
  void releaseSentBytes(long byteCount) {
    synchronized (this) {
      transportBytes -= byteCount;
      memory.release(byteCount);
      if (!stopped) {
        wakeWaiters();
      }
    }
    runDeferredCalls();
  }

  private void queueFrame(int receiverIndex, Frame frame, boolean last) {
    Stream stream = streams[receiverIndex];
    if (stream == null) {
      stream = new Stream();
      streams[receiverIndex] = stream;
    }
    stream.rowCount += frame.rowCount();
    stream.checksum += frame.checksum();
    boolean onAllowance = tryUseAllowance(receiverIndex, stream, frame.length());
    DataMessage.Totals totals =
        last ? new DataMessage.Totals(stream.rowCount, stream.checksum) : null;
    DataMessage message =
        new DataMessage(
            createStreamId(receiverIndex), stream.frameCount++, onAllowance, frame, totals, this);
    if (onAllowance || (frame.length() == 0 && stream.backlog.isEmpty())) {
      deferData(receiverIndex, message);
      return;
    }
    stream.backlog.add(message);
    if (frame.length() > 0) {
      stream.queuedOffset += frame.length();
      deferFlowMessage(FlowMessage.Kind.BACKLOG, receiverIndex, stream.queuedOffset);
    }
  }

  private boolean tryUseAllowance(int receiverIndex, Stream stream, int byteCount) {
    int limitBytes = end.bufferBytes().getAsInt() / streams.length;
    if (stream.queuedOffset > 0
        || stream.initialBytes + byteCount > limitBytes
        || !service
            .getAllowances()
            .tryAcquire(end.peers().get(receiverIndex), byteCount, stream.initialBytes)) {
      return false;
    }
    stream.initialBytes += byteCount;
    return true;
  }

  private void sendBacklog(int receiverIndex, Stream stream, long grantedOffset) {
    while (!stream.backlog.isEmpty()
        && stream.sentOffset + stream.backlog.element().frame().length() <= grantedOffset) {
      DataMessage message = stream.backlog.remove();
      stream.sentOffset += message.frame().length();
      deferData(receiverIndex, message);
    }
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
    if (!waiters.isEmpty()
        && (openPeers.isEmpty() || memory.getReservedBytes() < end.bufferBytes().getAsInt())) {
      List<Waker> wakers = List.copyOf(waiters);
      waiters.clear();
      deferCall(() -> wakers.forEach(Waker::wake));
    }
  }
}
