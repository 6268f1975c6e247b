package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.time.Duration;

/**
 * Tells each worker of an attempt that rows have left for its client, and again whenever {@code
 * isClientBlocked} changes. While the result spools, as in a drain, a repeated {@code true} means
 * that the client is still reading.
 */
public record DeliveryMessage(long attemptId, boolean isClientBlocked) implements Message {
  /** The interval of the repetitions. */
  public static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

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
