package io.sluice.runtime.transport;

import io.netty.buffer.ByteBuf;

/** An immutable message. A node passes it to itself by reference, and to a peer in encoded form. */
public interface Message {
  MessageType<?> getType();

  /** Appends the bytes that the type's decoder reads. May run later, on a network thread. */
  void encode(ByteBuf output);

  /** Returns whether the message may wait some milliseconds, to share a packet with a later one. */
  default boolean isDeferrable() {
    return false;
  }

  /**
   * Called once, without locks, when the transport has encoded, delivered or dropped the message.
   */
  default void handleDequeue() {}
}
