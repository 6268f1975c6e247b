package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Queues an attempt for admission to a worker, which answers with a {@link GrantMessage}. The
 * attempt's start message takes the reservation over, and a cancel message releases it.
 *
 * @param waitedNanos the time for which the attempt has queued for other workers
 */
public record ReserveMessage(
    long sessionId, long attemptId, String tenant, ResourceDemand demand, long waitedNanos)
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
    output.writeLong(waitedNanos);
  }

  private static ReserveMessage decode(ByteBuf input) {
    return new ReserveMessage(
        input.readLong(),
        input.readLong(),
        WirePrimitives.readText(input),
        ResourceDemand.decode(input),
        input.readLong());
  }
}
