package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/** Reports that a worker has granted a {@link ReserveMessage} or a {@link TenantSlotMessage}. */
public record GrantMessage(long reservationId) implements Message {
  public static final MessageType<GrantMessage> TYPE =
      new MessageType<>(MessageCodes.GRANT, input -> new GrantMessage(input.readLong()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(reservationId);
  }
}
