package io.sluice.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DuplexChannel;
import io.sluice.runtime.error.QueryException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection's outgoing bytes. Confined to the channel's event loop.
 *
 * <p>Responses collect in a heap buffer, so that a small one takes a single system call. Rows are
 * queued without a copy, and keep their reservation. The bytes go to the socket in writes of
 * bounded size, each only when the kernel has taken the previous one. A client that stops reading
 * therefore holds one write in direct memory.
 */
public final class SocketWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketWriter.class);

  /** Producers flush and wait for the socket once this many bytes have collected. */
  private static final int FLUSH_THRESHOLD_BYTES = 16 * 1024;

  private static final int MAX_COPIED_BYTES = 1024;
  private static final int INITIAL_CAPACITY = 512;

  /** The time for which a refused request's remaining bytes are read and discarded. */
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(10);

  private final Channel channel;
  private final ClientLimits limits;
  private final BufferReservation bufferMemory;

  /** The bytes that precede those of {@code buffer}. */
  private final ArrayDeque<ByteBuf> segments = new ArrayDeque<>(0);

  private long segmentBytes;
  private final AtomicLong writtenBytes = new AtomicLong();
  private ByteBuf buffer = Unpooled.buffer(INITIAL_CAPACITY);
  private Runnable drainListener = () -> {};
  private boolean isWritePending;
  private boolean isClosing;
  private boolean hasUnreadInput;

  public SocketWriter(Channel channel, ClientLimits limits) {
    this.channel = channel;
    this.limits = limits;
    this.bufferMemory = new BufferReservation(limits);
    channel.closeFuture().addListener(_ -> dropOutput());
  }

  /** Sets the action that runs when a backlogged socket has taken all bytes. */
  public void setDrainListener(Runnable drainListener) {
    this.drainListener = drainListener;
  }

  /** Returns the buffer to append to. It is valid until the next call of another method. */
  public ByteBuf getBuffer() {
    return buffer;
  }

  /**
   * Appends {@code bytes}, and releases them once they are written or the connection has closed.
   */
  public void appendRetained(ByteBuf bytes) {
    if (!channel.isActive()) {
      bytes.release();
    } else if (bytes.readableBytes() <= MAX_COPIED_BYTES) {
      buffer.writeBytes(bytes);
      bytes.release();
    } else {
      segmentBytes += buffer.readableBytes() + bytes.readableBytes();
      segments.add(buffer.readRetainedSlice(buffer.readableBytes()));
      segments.add(bytes);
    }
  }

  /** Returns whether the producer may append. If not, the drain listener runs once it may. */
  public boolean checkCapacity() {
    if (countUnsentBytes() >= FLUSH_THRESHOLD_BYTES) {
      flushOutput();
    }
    return !isWritePending && !isClosing;
  }

  /** Starts sending everything that was appended. */
  public void flushOutput() {
    while (!isWritePending && countUnsentBytes() > 0) {
      int length = (int) Math.min(countUnsentBytes(), limits.getMaxWriteBytes());
      writtenBytes.addAndGet(length);
      ChannelFuture write = channel.writeAndFlush(takeBytes(length));
      if (!write.isSuccess()) {
        isWritePending = true;
        limits.addPendingWrite(length);
        write.addListener(_ -> completeWrite(write, length));
      }
    }
    if (isWritePending) {
      reserveBuffer();
      return;
    }
    buffer =
        buffer.capacity() > ReservedBytes.UNRESERVED_BYTES
            ? Unpooled.buffer(INITIAL_CAPACITY)
            : buffer.clear();
    bufferMemory.releaseReservation();
    if (isClosing && hasUnreadInput) {
      ((DuplexChannel) channel).shutdownOutput();
      Deadlines.scheduleUnlessClosed(channel, DISCARD_TIMEOUT, channel::close);
    } else if (isClosing) {
      channel.close();
    }
  }

  /**
   * Declares that the client may still be sending. A close would then reset the connection, and the
   * client would lose the response, so {@link #flushAndClose} closes only the output at first.
   */
  public void markUnreadInput() {
    hasUnreadInput = true;
  }

  /** Closes the connection once the client has read everything, or its read timeout has passed. */
  public void flushAndClose() {
    isClosing = true;
    flushOutput();
    if (isWritePending) {
      Deadlines.scheduleUnlessClosed(channel, limits.getClientReadTimeout(), channel::close);
    }
  }

  /**
   * Returns the bytes that have been passed to the socket, which grow while the client reads. Any
   * thread may call this.
   */
  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  public boolean isClosing() {
    return isClosing;
  }

  private long countUnsentBytes() {
    return segmentBytes + buffer.readableBytes();
  }

  private ByteBuf takeBytes(int length) {
    ByteBuf output = channel.alloc().ioBuffer(length, length);
    while (output.isWritable() && !segments.isEmpty()) {
      ByteBuf segment = segments.element();
      int byteCount = Math.min(output.writableBytes(), segment.readableBytes());
      output.writeBytes(segment, byteCount);
      segmentBytes -= byteCount;
      if (!segment.isReadable()) {
        segments.remove().release();
      }
    }
    return output.writeBytes(buffer, output.writableBytes());
  }

  /** A client that does not read cannot be sent an error, so it loses its connection. */
  private void reserveBuffer() {
    if (!channel.isActive()) {
      dropOutput();
      return;
    }
    try {
      bufferMemory.resizeReservation(buffer.capacity());
    } catch (QueryException e) {
      LOGGER
          .atWarn()
          .addKeyValue("cause", e.getMessage())
          .log("closing a connection whose client does not read");
      isClosing = true;
      channel.close();
    }
  }

  private void dropOutput() {
    segments.forEach(ByteBuf::release);
    segments.clear();
    segmentBytes = 0;
    // The event loop may keep a closed connection reachable while it serves many others.
    buffer = Unpooled.buffer(0);
    bufferMemory.releaseReservation();
  }

  private void completeWrite(ChannelFuture write, int length) {
    limits.removePendingWrite(length);
    if (!write.isSuccess()) {
      isClosing = true;
      channel.close();
      return;
    }
    isWritePending = false;
    flushOutput();
    if (!isWritePending && !isClosing) {
      drainListener.run();
    }
  }
}
