package io.sluice.runtime.stream;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel: one stream from each sender. Thread-safe.
 *
 * <p>Invariant: the reservation covers all credit, and every frame that is not yet released. Of
 * that, the frames that have arrived, or were announced and have all their credit, are
 * <em>due</em>: they reach the listener without a further grant. Streams get credit in the order of
 * their need while the due bytes are below the buffer size, so credit that a sender cannot use
 * stops no stream.
 *
 * <p>A grant also reaches a <em>window</em> beyond the frames that have arrived. It doubles
 * whenever the sender runs out of credit while the listener is short of frames, and so grows to the
 * stream's rate times its round trip. The windows are a {@link LoanBudget.Loan}.
 */
public final class FrameReceiver extends Endpoint implements AutoCloseable {
  /** A first window has room for this many frames of the size that has opened it. */
  private static final int INITIAL_WINDOW_FRAME_COUNT = 4;

  /** Created when the stream is first used, and dropped at its end. */
  private static final class Stream {
    final int senderIndex;
    long frameCount;
    long rowCount;
    long checksum;
    long receivedOffset;

    long announcedOffset;
    long grantedOffset;
    long dueOffset;
    long windowBytes;
    boolean isWaiting;

    Stream(int senderIndex) {
      this.senderIndex = senderIndex;
    }

    long getUnusedCredit() {
      return grantedOffset - dueOffset;
    }
  }

  private final FrameListener listener;
  private final @Nullable Stream[] streams;

  /** The streams that lack credit for their announced frames, or for half of their window. */
  private final ArrayDeque<Stream> waitingStreams = new ArrayDeque<>(0);

  /** The sum of {@link Stream#getUnusedCredit}. */
  private long unusedCreditBytes;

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

  /**
   * Ends all streams without a message, and returns how many were open. Their senders call {@link
   * FrameSender#omitStreams}; a frame that arrives later fails this end.
   */
  public synchronized int omitStreams() {
    int streamCount = openPeers.cardinality();
    openPeers.clear();
    return streamCount;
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
      loan.resizeLoan(0);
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
    if (getDueBytes() < end.bufferBytes().getAsInt() / 2) {
      widenWindow(stream, message.offset() - Math.max(stream.announcedOffset, stream.dueOffset));
    }
    stream.announcedOffset = message.offset();
    advanceCredit(stream, stream.grantedOffset);
    requestCredit(stream);
  }

  private void acceptData(DataMessage message) {
    int senderIndex = message.streamId().senderIndex();
    Stream stream = getStream(senderIndex);
    Frame frame = message.frame();
    if (!openPeers.get(senderIndex) || message.sequence() != stream.frameCount) {
      failStream(senderIndex, "sequence=" + message.sequence() + ", expected=" + stream.frameCount);
      return;
    }
    // Credit covers neither the rounding of a frame's array, nor a frame on the allowance.
    long creditedBytes = Math.min(frame.length(), stream.grantedOffset - stream.receivedOffset);
    if (!tryReserve(frame.measureHeapBytes() - creditedBytes)) {
      return;
    }
    stream.receivedOffset += frame.length();
    advanceCredit(stream, Math.max(stream.grantedOffset, stream.receivedOffset));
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
      removeStream(stream);
    } else {
      if (stream.windowBytes == 0) {
        widenWindow(stream, frame.length());
      }
      requestCredit(stream);
    }
    deferCall(() -> listener.handleFrame(this, senderIndex, frame, last));
    if (last) {
      deferFlowMessage(FlowMessage.Kind.VERIFIED, senderIndex, 0);
    }
  }

  private void removeStream(Stream stream) {
    openPeers.clear(stream.senderIndex);
    streams[stream.senderIndex] = null;
    if (stream.isWaiting) {
      waitingStreams.remove(stream);
    }
    unusedCreditBytes -= stream.getUnusedCredit();
    memory.release(stream.grantedOffset - stream.receivedOffset);
    resizeWindow(stream, 0);
  }

  private long getDueBytes() {
    return memory.getReservedBytes() - unusedCreditBytes;
  }

  /** Sets the granted offset of {@code stream}, and updates which of its bytes are due. */
  private void advanceCredit(Stream stream, long grantedOffset) {
    unusedCreditBytes -= stream.getUnusedCredit();
    stream.grantedOffset = grantedOffset;
    stream.dueOffset = Math.max(stream.dueOffset, stream.receivedOffset);
    if (stream.announcedOffset <= grantedOffset) {
      stream.dueOffset = Math.max(stream.dueOffset, stream.announcedOffset);
    }
    unusedCreditBytes += stream.getUnusedCredit();
  }

  private void widenWindow(Stream stream, long frameBytes) {
    resizeWindow(stream, Math.max(2 * stream.windowBytes, INITIAL_WINDOW_FRAME_COUNT * frameBytes));
  }

  /** The open streams have equal shares of the loan. */
  private void resizeWindow(Stream stream, long requestedBytes) {
    long otherBytes = loan.getBytes() - stream.windowBytes;
    stream.windowBytes =
        Math.min(requestedBytes, loan.computeLimitBytes() / Math.max(1, openPeers.cardinality()));
    loan.resizeLoan(otherBytes + stream.windowBytes);
  }

  private void requestCredit(Stream stream) {
    if (!stream.isWaiting
        && (stream.grantedOffset < stream.announcedOffset
            || stream.grantedOffset - stream.receivedOffset < stream.windowBytes / 2)) {
      stream.isWaiting = true;
      waitingStreams.add(stream);
    }
    grantCredit();
  }

  private void grantCredit() {
    while (!waitingStreams.isEmpty() && getDueBytes() < end.bufferBytes().getAsInt()) {
      Stream stream = waitingStreams.remove();
      stream.isWaiting = false;
      long offset = Math.max(stream.grantedOffset, stream.announcedOffset);
      if (!tryReserve(offset - stream.grantedOffset)) {
        return;
      }
      // The limit of the loan falls when other ends need theirs.
      resizeWindow(stream, stream.windowBytes);
      long windowEnd = stream.receivedOffset + stream.windowBytes;
      if (windowEnd > offset && memory.tryReserve(windowEnd - offset)) {
        offset = windowEnd;
      }
      if (offset > stream.grantedOffset) {
        advanceCredit(stream, offset);
        deferFlowMessage(FlowMessage.Kind.CREDIT, stream.senderIndex, offset);
      }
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
