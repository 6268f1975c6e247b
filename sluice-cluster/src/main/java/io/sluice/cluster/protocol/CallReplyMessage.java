package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * A part of the result of a {@link CallMessage}. Its offset reveals the loss of an earlier part.
 */
record CallReplyMessage(long callId, int offset, boolean isLast, byte[] part) implements Message {
  static final MessageType<CallReplyMessage> TYPE =
      new MessageType<>(
          MessageCodes.CALL_REPLY,
          input ->
              new CallReplyMessage(
                  input.readLong(),
                  input.readInt(),
                  input.readBoolean(),
                  WirePrimitives.readBytes(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeBytes(output.writeLong(callId).writeInt(offset).writeBoolean(isLast), part);
  }
}
