package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Reports that a worker needs the memory of an attempt. Only the coordinator knows whether rows
 * have left, so it chooses between queueing the attempt again and spooling its result.
 */
public record RevokeMessage(long attemptId) implements Message {
  public static final MessageType<RevokeMessage> TYPE =
      new MessageType<>(MessageCodes.REVOKE, input -> new RevokeMessage(input.readLong()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(attemptId);
  }
}
