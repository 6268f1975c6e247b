package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Reports that a worker has granted a {@link ReserveMessage} or a {@link TenantSlotMessage}.
 *
 * @param usesHeadroom whether the memory is from the share that the worker keeps for short attempts
 */
public record GrantMessage(long reservationId, boolean usesHeadroom) implements Message {
  public static final MessageType<GrantMessage> TYPE =
      new MessageType<>(
          MessageCodes.GRANT, input -> new GrantMessage(input.readLong(), input.readBoolean()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(reservationId).writeBoolean(usesHeadroom);
  }
}
