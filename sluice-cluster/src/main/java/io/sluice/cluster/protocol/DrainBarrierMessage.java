package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Follows the first {@code endCount} end messages of a draining worker's session. The coordinator
 * returns it with {@code isAcknowledgment}, which shows that it has received them.
 */
public record DrainBarrierMessage(long sessionId, long endCount, boolean isAcknowledgment)
    implements Message {
  public static final MessageType<DrainBarrierMessage> TYPE =
      new MessageType<>(
          MessageCodes.DRAIN_BARRIER,
          input ->
              new DrainBarrierMessage(input.readLong(), input.readLong(), input.readBoolean()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(sessionId).writeLong(endCount).writeBoolean(isAcknowledgment);
  }
}
