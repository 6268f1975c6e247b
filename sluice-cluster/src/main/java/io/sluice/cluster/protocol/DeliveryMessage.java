package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Tells each worker of an attempt that rows have left for its client, and again whenever {@code
 * isClientBlocked} changes.
 */
public record DeliveryMessage(long attemptId, boolean isClientBlocked) implements Message {
  public static final MessageType<DeliveryMessage> TYPE =
      new MessageType<>(
          MessageCodes.DELIVERY,
          input -> new DeliveryMessage(input.readLong(), input.readBoolean()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(attemptId).writeBoolean(isClientBlocked);
  }
}
