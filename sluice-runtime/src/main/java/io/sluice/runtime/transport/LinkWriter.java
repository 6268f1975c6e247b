package io.sluice.runtime.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.sluice.runtime.io.EventLoop;
import io.sluice.runtime.scheduler.PriorityLevels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outbound messages of one link.
 *
 * <p>Any thread queues a message. The link's event loop encodes them, most urgent first, and only
 * while the socket accepts more, so an urgent message waits for at most one frame plus the socket's
 * buffer. A large message is sent in fragments. All small messages that are queued at that moment
 * share one system call.
 */
final class LinkWriter {
  /** Messages share a buffer until it has this size. */
  private static final int COALESCED_BYTES = 32 << 10;

  /** After this many bytes the event loop serves its other sockets. */
  private static final int MAX_TURN_BYTES = 256 << 10;

  private static final int FRAGMENT_BYTES = 120 << 10;

  private static final long DEFERRAL_MILLIS = 10;

  private final EventLoop eventLoop;
  private final Runnable writeAction = this::writeMessages;

  /** A large message that is being sent, and its bytes that are not yet written. */
  private record Transfer(Message message, int queueIndex, ByteBuf content) {}

  /** The unfinished transfers, of which the first began last and is the most urgent. */
  @GuardedBy("this")
  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>(0);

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
  private boolean hasFailed;

  @GuardedBy("this")
  private long queuedMessageCount;

  private @Nullable Channel channel;
  private boolean hasWritten;

  LinkWriter(EventLoop eventLoop) {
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
    List<Message> droppedMessages = new ArrayList<>();
    synchronized (this) {
      closed = true;
      hasFailed = true;
      transfers.forEach(transfer -> droppedMessages.add(transfer.message()));
      transfers.clear();
      queues.forEach(droppedMessages::addAll);
      queues.forEach(ArrayDeque::clear);
    }
    droppedMessages.forEach(Message::handleDequeue);
  }

  private void scheduleDeferredWrite() {
    synchronized (this) {
      if (deferredWriteScheduled) {
        return;
      }
      deferredWriteScheduled = true;
    }
    var _ =
        eventLoop.scheduleAction(
            TimeUnit.MILLISECONDS.toNanos(DEFERRAL_MILLIS), this::writeDeferredMessages);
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
    while (channel != null && channel.isWritable() && hasUnwrittenMessage()) {
      turnBytes += writeBuffer(channel);
      if (turnBytes >= MAX_TURN_BYTES) {
        scheduleWrite();
        return;
      }
    }
  }

  /** Writes the next frame and those that fit beside it; returns the byte count. */
  private int writeBuffer(Channel target) {
    ByteBuf buffer = target.alloc().ioBuffer(2048);
    try {
      while (buffer.readableBytes() < COALESCED_BYTES && appendFrame(buffer)) {
        // Each iteration appends one frame.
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

  private synchronized boolean hasUnwrittenMessage() {
    return !transfers.isEmpty() || findQueueIndex() >= 0;
  }

  /** Returns the most urgent queue with a message that may overtake all transfers, or -1. */
  @GuardedBy("this")
  private int findQueueIndex() {
    int endIndex = transfers.isEmpty() ? queues.size() : transfers.element().queueIndex();
    for (int index = 0; index < endIndex; index++) {
      if (!queues.get(index).isEmpty()) {
        return index;
      }
    }
    return -1;
  }

  /** Appends the most urgent message or fragment, and returns whether there was one. */
  private boolean appendFrame(ByteBuf output) {
    int queueIndex;
    Message message;
    Transfer transfer;
    synchronized (this) {
      queueIndex = findQueueIndex();
      message = queueIndex < 0 ? null : queues.get(queueIndex).poll();
      transfer = transfers.peek();
    }
    if (message != null) {
      appendMessage(output, message, queueIndex);
    } else if (transfer != null) {
      appendFragment(output, transfer);
    }
    return message != null || transfer != null;
  }

  private void appendMessage(ByteBuf output, Message message, int queueIndex) {
    boolean isRetained = false;
    try {
      int code = message.getType().code();
      ByteBuf encoding = Unpooled.buffer();
      message.encode(encoding);
      ByteBuf payload = message.getPayload();
      if (encoding.readableBytes() + payload.readableBytes() <= WireFormat.MAX_CONTENT_BYTES) {
        WireFormat.writeFrame(output, code, body -> body.writeBytes(encoding).writeBytes(payload));
        return;
      }
      WireFormat.writeFrame(
          output,
          WireFormat.LARGE_MESSAGE_CODE,
          body ->
              body.writeByte(code)
                  .writeInt(encoding.readableBytes())
                  .writeInt(payload.readableBytes()));
      isRetained =
          tryAddTransfer(
              new Transfer(message, queueIndex, Unpooled.wrappedBuffer(encoding, payload)));
    } finally {
      if (!isRetained) {
        message.handleDequeue();
      }
    }
  }

  private synchronized boolean tryAddTransfer(Transfer transfer) {
    if (!hasFailed) {
      transfers.push(transfer);
    }
    return !hasFailed;
  }

  private void appendFragment(ByteBuf output, Transfer transfer) {
    int length = Math.min(transfer.content().readableBytes(), FRAGMENT_BYTES);
    WireFormat.writeFrame(
        output, WireFormat.FRAGMENT_CODE, body -> body.writeBytes(transfer.content(), length));
    if (!transfer.content().isReadable() && tryRemoveTransfer()) {
      transfer.message().handleDequeue();
    }
  }

  /** Returns false if {@link #close} has dropped the transfer. */
  private synchronized boolean tryRemoveTransfer() {
    return transfers.poll() != null;
  }
}
