package io.sluice.runtime.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outbound messages of one link.
 *
 * <p>Any thread queues a message. The link's event loop encodes them, most urgent first, and only
 * while the socket accepts more, so an urgent message waits for at most one large frame plus the
 * socket's buffer. All small messages that are queued at that moment share one system call.
 */
final class LinkWriter {
  /** Messages share a buffer until it has this size. */
  private static final int COALESCED_BYTES = 32 << 10;

  /** After this many bytes the event loop serves its other sockets. */
  private static final int MAX_TURN_BYTES = 256 << 10;

  private static final long DEFERRAL_MILLIS = 10;

  private final ScheduledExecutorService eventLoop;
  private final Runnable writeAction = this::writeMessages;

  /** By priority, offset so that control messages come first. */
  @GuardedBy("this")
  private final List<ArrayDeque<Message>> queues = new ArrayList<>();

  @GuardedBy("this")
  private boolean writeScheduled;

  @GuardedBy("this")
  private boolean deferredWriteScheduled;

  @GuardedBy("this")
  private boolean closed;

  @GuardedBy("this")
  private long queuedMessageCount;

  private @Nullable Channel channel;
  private boolean hasWritten;

  LinkWriter(ScheduledExecutorService eventLoop) {
    this.eventLoop = eventLoop;
    for (int priority = Transport.CONTROL_PRIORITY; priority < PriorityLevels.COUNT; priority++) {
      queues.add(new ArrayDeque<>(2));
    }
  }

  /** Queues {@code message}; returns false if the link has failed. */
  boolean tryQueueMessage(int priority, Message message) {
    synchronized (this) {
      if (closed) {
        return false;
      }
      queues.get(priority - Transport.CONTROL_PRIORITY).add(message);
      queuedMessageCount++;
    }
    if (message.isDeferrable()) {
      scheduleDeferredWrite();
    } else {
      scheduleWrite();
    }
    return true;
  }

  /** Writes the handshake and starts writing messages. Runs on the event loop. */
  void startWriting(Channel connectedChannel, NodeAddress localAddress) {
    channel = connectedChannel;
    ByteBuf buffer = connectedChannel.alloc().ioBuffer();
    WireFormat.writeHandshake(buffer, localAddress);
    connectedChannel.writeAndFlush(buffer, connectedChannel.voidPromise());
    scheduleWrite();
  }

  /** Returns whether a message was written since the last call. Runs on the event loop. */
  boolean takeWrittenFlag() {
    boolean result = hasWritten;
    hasWritten = false;
    return result;
  }

  /** Writes a frame of the link itself, unless the socket is full. Runs on the event loop. */
  void writeControlFrame(int code, Consumer<ByteBuf> encoder) {
    if (channel != null && channel.isWritable()) {
      ByteBuf buffer = channel.alloc().ioBuffer();
      WireFormat.writeFrame(buffer, code, encoder);
      channel.writeAndFlush(buffer, channel.voidPromise());
    }
  }

  synchronized long getQueuedMessageCount() {
    return queuedMessageCount;
  }

  /** Refuses further messages if exactly {@code messageCount} were queued; returns whether so. */
  synchronized boolean tryCloseAfter(long messageCount) {
    closed |= queuedMessageCount == messageCount;
    return queuedMessageCount == messageCount;
  }

  void scheduleWrite() {
    synchronized (this) {
      if (writeScheduled) {
        return;
      }
      writeScheduled = true;
    }
    eventLoop.execute(writeAction);
  }

  /** Drops the queued messages and refuses further ones. */
  void close() {
    synchronized (this) {
      closed = true;
    }
    for (Message message = pollMessage(); message != null; message = pollMessage()) {
      message.handleDequeue();
    }
  }

  private void scheduleDeferredWrite() {
    synchronized (this) {
      if (deferredWriteScheduled) {
        return;
      }
      deferredWriteScheduled = true;
    }
    eventLoop.schedule(this::writeDeferredMessages, DEFERRAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void writeDeferredMessages() {
    synchronized (this) {
      deferredWriteScheduled = false;
    }
    writeMessages();
  }

  private void writeMessages() {
    synchronized (this) {
      writeScheduled = false;
    }
    int turnBytes = 0;
    while (channel != null && channel.isWritable()) {
      Message message = pollMessage();
      if (message == null) {
        return;
      }
      turnBytes += writeBuffer(channel, message);
      if (turnBytes >= MAX_TURN_BYTES) {
        scheduleWrite();
        return;
      }
    }
  }

  /** Writes {@code firstMessage} and those that fit beside it; returns the byte count. */
  private int writeBuffer(Channel target, Message firstMessage) {
    ByteBuf buffer = target.alloc().ioBuffer(2048);
    try {
      Message message = firstMessage;
      while (message != null) {
        WireFormat.writeFrame(buffer, message.getType().code(), message::encode);
        message.handleDequeue();
        message = buffer.readableBytes() < COALESCED_BYTES ? pollMessage() : null;
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      buffer.release();
      target.pipeline().fireExceptionCaught(failure);
      return 0;
    }
    int byteCount = buffer.readableBytes();
    hasWritten = true;
    target.writeAndFlush(buffer, target.voidPromise());
    return byteCount;
  }

  private synchronized @Nullable Message pollMessage() {
    for (int index = 0; index < queues.size(); index++) {
      Message message = queues.get(index).poll();
      if (message != null) {
        return message;
      }
    }
    return null;
  }
}
