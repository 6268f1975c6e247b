package io.sluice.runtime.stream;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel: one stream from each sender, with a shared window. Thread-safe.
 *
 * <p>Invariant: the reservation covers every frame that was granted or received and is not yet
 * released. Senders get credit in the order of their announcements, always for whole frames, so
 * partial grants cannot exhaust the window.
 */
public final class FrameReceiver extends Endpoint implements AutoCloseable {
  /** Created when the stream is first used, and dropped at its end. */
  private static final class Stream {
    final int senderIndex;
    long frameCount;
    long rowCount;
    long checksum;
    long announcedOffset;
    long grantedOffset;

    Stream(int senderIndex) {
      this.senderIndex = senderIndex;
    }
  }

  private final FrameListener listener;
  private final @Nullable Stream[] streams;

  /** The streams whose announced offset exceeds their granted offset. */
  private final ArrayDeque<Stream> waitingStreams = new ArrayDeque<>(0);

  FrameReceiver(StreamService service, ChannelEnd end, FrameListener listener) {
    super(service, end);
    this.listener = listener;
    this.streams = new Stream[end.peers().size()];
  }

  /** Reports that the listener no longer holds {@code frame}, which frees credit. */
  public void releaseFrame(Frame frame) {
    synchronized (this) {
      if (!stopped) {
        memory.release(frame.measureHeapBytes());
        grantCredit();
      }
    }
    runDeferredCalls();
  }

  /** Tells the unfinished senders to stop, and releases all memory. Idempotent. */
  @Override
  public void close() {
    boolean endedEarly;
    synchronized (this) {
      endedEarly = !openPeers.isEmpty();
      for (int index = openPeers.nextSetBit(0);
          index >= 0;
          index = openPeers.nextSetBit(index + 1)) {
        deferFlowMessage(FlowMessage.Kind.CLOSE, index, 0);
      }
      openPeers.clear();
      waitingStreams.clear();
      stopped = true;
      memory.releaseAll();
    }
    service.removeReceiver(this, endedEarly);
    runDeferredCalls();
  }

  @Override
  StreamId createStreamId(int senderIndex) {
    return new StreamId(end.id(), senderIndex, end.ownIndex());
  }

  @Override
  synchronized void acceptMessage(StreamMessage message) {
    if (stopped) {
      return;
    }
    if (message instanceof DataMessage data) {
      acceptData(data);
    } else {
      acceptBacklog((FlowMessage) message);
    }
  }

  private void acceptBacklog(FlowMessage message) {
    int senderIndex = message.streamId().senderIndex();
    if (!openPeers.get(senderIndex)) {
      return;
    }
    Stream stream = getStream(senderIndex);
    if (stream.announcedOffset == stream.grantedOffset) {
      waitingStreams.add(stream);
    }
    stream.announcedOffset = message.offset();
    grantCredit();
  }

  private void acceptData(DataMessage message) {
    int senderIndex = message.streamId().senderIndex();
    Stream stream = getStream(senderIndex);
    Frame frame = message.frame();
    if (!openPeers.get(senderIndex) || message.sequence() != stream.frameCount) {
      failStream(senderIndex, "sequence=" + message.sequence() + ", expected=" + stream.frameCount);
      return;
    }
    // Credit covers the frame's length, but not the rounding of its array.
    if (!tryReserve(frame.measureHeapBytes() - (message.onAllowance() ? 0 : frame.length()))) {
      return;
    }
    stream.frameCount++;
    stream.rowCount += frame.rowCount();
    stream.checksum += frame.checksum();
    boolean last = message.end() != null;
    if (last) {
      DataMessage.Totals totals = new DataMessage.Totals(stream.rowCount, stream.checksum);
      if (!totals.equals(message.end())) {
        failStream(senderIndex, "received=" + totals + ", expected=" + message.end());
        return;
      }
      openPeers.clear(senderIndex);
      streams[senderIndex] = null;
    }
    deferCall(() -> listener.handleFrame(this, senderIndex, frame, last));
    if (last) {
      deferFlowMessage(FlowMessage.Kind.VERIFIED, senderIndex, 0);
    }
  }

  private void grantCredit() {
    while (!waitingStreams.isEmpty() && memory.getReservedBytes() < end.bufferBytes().getAsInt()) {
      Stream stream = waitingStreams.remove();
      if (!tryReserve(stream.announcedOffset - stream.grantedOffset)) {
        return;
      }
      stream.grantedOffset = stream.announcedOffset;
      deferFlowMessage(FlowMessage.Kind.CREDIT, stream.senderIndex, stream.grantedOffset);
    }
  }

  private boolean tryReserve(long byteCount) {
    try {
      memory.reserve(byteCount);
      return true;
    } catch (QueryException exception) {
      failEndpoint(exception);
      return false;
    }
  }

  private Stream getStream(int senderIndex) {
    Stream stream = streams[senderIndex];
    if (stream == null) {
      stream = new Stream(senderIndex);
      streams[senderIndex] = stream;
    }
    return stream;
  }

  /** Frames are lost only with a link, so another attempt may succeed. */
  private void failStream(int senderIndex, String detail) {
    failEndpoint(
        new QueryException(
            SqlState.CONNECTION_FAILURE,
            "the stream from node %s does not verify: %s"
                .formatted(end.peers().get(senderIndex), detail)));
  }
}
