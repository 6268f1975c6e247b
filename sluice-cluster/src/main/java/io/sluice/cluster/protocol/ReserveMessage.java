package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.source.WireFormat;

/**
 * Queues for a resource of a worker, which answers with a {@link GrantMessage}. A cancel message
 * for {@code reservationId} withdraws the request or releases the resource.
 *
 * @param reservationId for memory, the id of the attempt, which takes the memory over at its start
 * @param amount bytes of memory, or 1 for a slot
 */
public record ReserveMessage(
    long sessionId, long reservationId, Resource resource, String tenant, long amount)
    implements Message {
  public static final MessageType<ReserveMessage> TYPE =
      new MessageType<>(MessageCodes.RESERVE, ReserveMessage::decode);

  /** What a reservation holds. */
  public enum Resource {
    /** The minimum memory of an attempt. */
    MEMORY,
    /** One of the queries that a tenant may run at once, counted by the tenant's owner. */
    TENANT_SLOT
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(sessionId).writeLong(reservationId).writeByte(resource.ordinal());
    WireFormat.writeText(output, tenant);
    output.writeLong(amount);
  }

  private static ReserveMessage decode(ByteBuf input) {
    return new ReserveMessage(
        input.readLong(),
        input.readLong(),
        Resource.values()[input.readByte()],
        WireFormat.readText(input),
        input.readLong());
  }
}
