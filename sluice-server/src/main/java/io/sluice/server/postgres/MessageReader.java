package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.error.QueryException;
import io.sluice.server.net.BufferReservation;
import io.sluice.server.net.ClientLimits;
import io.sluice.server.net.ReservedBytes;
import org.jspecify.annotations.Nullable;

/**
 * Collects a client's bytes and splits them into messages. A message larger than the read-ahead
 * reserves its size from the node's limit before its body is buffered.
 */
final class MessageReader {
  private static final int INITIAL_CAPACITY = 1024;
  private static final int READ_AHEAD_BYTES = 16 * 1024;

  /** The limit on a message before authentication, as in PostgreSQL. */
  private static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

  private final ClientLimits limits;
  private final ReservedBytes messageMemory;
  private final BufferReservation bufferMemory;
  private ByteBuf input = Unpooled.buffer(INITIAL_CAPACITY);
  private int reservedBytes;

  /** The bytes of a refused message that have yet to arrive. */
  private long skippedBytes;

  MessageReader(ClientLimits limits) {
    this.limits = limits;
    this.messageMemory = new ReservedBytes(limits.getSessionMemory());
    this.bufferMemory = new BufferReservation(limits);
  }

  /** Copies {@code bytes}. This invalidates the bodies that were returned before. */
  void appendBytes(ByteBuf bytes) {
    skipBytes(bytes);
    if (input.writableBytes() < bytes.readableBytes()) {
      input.discardReadBytes();
    }
    input.writeBytes(bytes);
  }

  boolean hasBufferedBytes() {
    return input.isReadable();
  }

  /** Returns whether the socket should be read, which also detects a disconnect. */
  boolean needsInput() {
    return input.readableBytes() < Math.max(READ_AHEAD_BYTES, reservedBytes);
  }

  /** Returns the type of the next message; {@link #hasBufferedBytes} must hold. */
  char peekType() {
    return (char) input.getUnsignedByte(input.readerIndex());
  }

  /**
   * Returns the next message's body, or null if it has not arrived completely. After an exception
   * the message boundaries are lost, unless it is 54000 or 53200: that message is skipped.
   *
   * @param typeLength 1, or 0 for a startup packet, which has no type byte
   * @param owner of the session's memory, or null before authentication
   */
  @Nullable MessageBody pollMessage(int typeLength, @Nullable String owner) {
    int headerLength = typeLength + Integer.BYTES;
    if (input.readableBytes() < headerLength) {
      return null;
    }
    int length = input.getInt(input.readerIndex() + typeLength);
    if (length < Integer.BYTES || (owner == null && length > MAX_STARTUP_MESSAGE_BYTES)) {
      throw MessageBody.createProtocolError("invalid message length " + length);
    }
    long totalLength = (long) typeLength + length;
    try {
      limits.checkMessageSize(length);
      if (input.readableBytes() < totalLength) {
        if (totalLength > READ_AHEAD_BYTES && reservedBytes == 0 && owner != null) {
          // The read that completes the message may bring further bytes.
          messageMemory.resizeReservation(owner, totalLength + READ_AHEAD_BYTES);
          reservedBytes = (int) totalLength;
          input.discardReadBytes().capacity(reservedBytes + READ_AHEAD_BYTES);
        }
        return null;
      }
    } catch (QueryException e) {
      skippedBytes = totalLength;
      skipBytes(input);
      throw e;
    }
    messageMemory.releaseReservation();
    reservedBytes = 0;
    return new MessageBody(input.skipBytes(headerLength).readSlice(length - Integer.BYTES));
  }

  /** Drops the capacity that consumed messages needed, and reserves the rest, or throws 53200. */
  void trimBuffer() {
    if (reservedBytes == 0
        && input.capacity() > Math.max(ReservedBytes.UNRESERVED_BYTES, 2 * input.readableBytes())) {
      input = Unpooled.buffer(Math.max(INITIAL_CAPACITY, input.readableBytes())).writeBytes(input);
    } else if (!input.isReadable()) {
      input.clear();
    }
    bufferMemory.resizeReservation(reservedBytes == 0 ? input.capacity() : 0);
  }

  /** Drops all input. */
  void releaseReservation() {
    input = Unpooled.buffer(0);
    messageMemory.releaseReservation();
    bufferMemory.releaseReservation();
    reservedBytes = 0;
  }

  private void skipBytes(ByteBuf bytes) {
    int byteCount = (int) Math.min(skippedBytes, bytes.readableBytes());
    bytes.skipBytes(byteCount);
    skippedBytes -= byteCount;
  }
}
