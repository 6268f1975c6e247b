package io.sluice.server.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.server.net.ClientLimits;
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
  private ByteBuf input = Unpooled.buffer(INITIAL_CAPACITY);
  private int reservedBytes;

  MessageReader(ClientLimits limits) {
    this.limits = limits;
  }

  /** Copies {@code bytes}. This invalidates the bodies that were returned before. */
  void appendBytes(ByteBuf bytes) {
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
   * the message boundaries are lost.
   *
   * @param typeLength 1, or 0 for a startup packet, which has no type byte
   */
  @Nullable MessageBody pollMessage(int typeLength, boolean isAuthenticated) {
    int headerLength = typeLength + Integer.BYTES;
    if (input.readableBytes() < headerLength) {
      return null;
    }
    int length = input.getInt(input.readerIndex() + typeLength);
    if (length < Integer.BYTES || (!isAuthenticated && length > MAX_STARTUP_MESSAGE_BYTES)) {
      throw MessageBody.createProtocolError("invalid message length " + length);
    }
    limits.checkMessageSize(length);
    int totalLength = typeLength + length;
    if (input.readableBytes() < totalLength) {
      if (totalLength > READ_AHEAD_BYTES && reservedBytes == 0) {
        limits.reserveSessionBytes(totalLength);
        reservedBytes = totalLength;
      }
      return null;
    }
    releaseReservation();
    return new MessageBody(input.skipBytes(headerLength).readSlice(totalLength - headerLength));
  }

  /** Drops the capacity that a large message needed, once everything is consumed. */
  void trimBuffer() {
    if (!input.isReadable()) {
      input =
          input.capacity() > READ_AHEAD_BYTES ? Unpooled.buffer(INITIAL_CAPACITY) : input.clear();
    }
  }

  void releaseReservation() {
    if (reservedBytes > 0) {
      limits.releaseSessionBytes(reservedBytes);
      reservedBytes = 0;
    }
  }
}
