package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Queues for one of a tenant's concurrency slots at the worker that counts them, which answers with
 * a {@link GrantMessage}. A cancel message for {@code reservationId} releases the slot.
 *
 * @param isHeld whether a previous owner has granted the slot, which then counts at once
 */
public record TenantSlotMessage(long sessionId, long reservationId, String tenant, boolean isHeld)
    implements Message {
  public static final MessageType<TenantSlotMessage> TYPE =
      new MessageType<>(MessageCodes.TENANT_SLOT, TenantSlotMessage::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeText(output.writeLong(sessionId).writeLong(reservationId), tenant);
    output.writeBoolean(isHeld);
  }

  private static TenantSlotMessage decode(ByteBuf input) {
    return new TenantSlotMessage(
        input.readLong(), input.readLong(), WirePrimitives.readText(input), input.readBoolean());
  }
}
