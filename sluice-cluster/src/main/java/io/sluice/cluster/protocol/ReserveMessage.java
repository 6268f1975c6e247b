package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Queues an attempt for its minimum of memory on a worker, which answers with a {@link
 * GrantMessage}. The attempt's start message takes the reservation over, and a cancel message
 * releases it.
 */
public record ReserveMessage(long sessionId, long attemptId, String tenant, ResourceDemand demand)
    implements Message {
  public static final MessageType<ReserveMessage> TYPE =
      new MessageType<>(MessageCodes.RESERVE, ReserveMessage::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeText(output.writeLong(sessionId).writeLong(attemptId), tenant);
    demand.encode(output);
  }

  private static ReserveMessage decode(ByteBuf input) {
    return new ReserveMessage(
        input.readLong(),
        input.readLong(),
        WirePrimitives.readText(input),
        ResourceDemand.decode(input));
  }
}
