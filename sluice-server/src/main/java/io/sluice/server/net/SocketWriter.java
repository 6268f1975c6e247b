package io.sluice.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/**
 * A connection's outgoing bytes. Confined to the channel's event loop.
 *
 * <p>Responses collect in a heap buffer, so that a small one takes a single system call. The buffer
 * goes to the socket in writes of bounded size, each only when the kernel has taken the previous
 * one. A client that stops reading therefore holds one write in direct memory.
 */
public final class SocketWriter {
  /** Producers flush and wait for the socket once this many bytes have collected. */
  private static final int FLUSH_THRESHOLD_BYTES = 16 * 1024;

  /** Capacity for the messages around a chunk, and for the variation between chunks. */
  private static final int MARGIN_BYTES = 256;

  private static final int INITIAL_CAPACITY = 512;
  private static final int MAX_IDLE_CAPACITY = 8 * 1024;

  private final Channel channel;
  private final ClientLimits limits;
  private ByteBuf buffer = Unpooled.buffer(INITIAL_CAPACITY);
  private Runnable drainListener = () -> {};
  private boolean isWritePending;
  private boolean isClosing;

  public SocketWriter(Channel channel, ClientLimits limits) {
    this.channel = channel;
    this.limits = limits;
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
   * Grows the buffer for a large append without doubling, since a stalled client keeps the buffer.
   */
  public void reserveCapacity(int byteCount) {
    if (buffer.writableBytes() < byteCount + MARGIN_BYTES) {
      buffer.capacity(buffer.writerIndex() + byteCount + 2 * MARGIN_BYTES);
    }
  }

  /** Returns whether the producer may append. If not, the drain listener runs once it may. */
  public boolean checkCapacity() {
    if (buffer.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
      flushOutput();
    }
    return !isWritePending && !isClosing;
  }

  /** Starts sending everything that was appended. */
  public void flushOutput() {
    while (!isWritePending && buffer.isReadable()) {
      int length = Math.min(buffer.readableBytes(), limits.getMaxWriteBytes());
      ChannelFuture write = channel.writeAndFlush(buffer.readRetainedSlice(length));
      if (!write.isSuccess()) {
        isWritePending = true;
        write.addListener(_ -> completeWrite(write));
      }
    }
    if (!isWritePending) {
      buffer.clear();
      if (isClosing) {
        channel.close();
      }
    }
  }

  /** Flushes a complete response, and drops the capacity that a large one needed. */
  public void finishResponse() {
    flushOutput();
    if (!buffer.isReadable() && buffer.capacity() > MAX_IDLE_CAPACITY) {
      buffer = Unpooled.buffer(INITIAL_CAPACITY);
    }
  }

  /** Closes the connection once the client has read everything, or its read timeout has passed. */
  public void flushAndClose() {
    isClosing = true;
    flushOutput();
    if (isWritePending) {
      Deadlines.scheduleUnlessClosed(channel, limits.getClientReadTimeout(), channel::close);
    }
  }

  public boolean isClosing() {
    return isClosing;
  }

  private void completeWrite(ChannelFuture write) {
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
