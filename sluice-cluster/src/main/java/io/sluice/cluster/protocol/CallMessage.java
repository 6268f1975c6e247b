package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/** Calls a {@link Procedure}, whose result returns in {@link CallReplyMessage}s. */
record CallMessage(long callId, String procedureName, byte[] argument) implements Message {
  static final MessageType<CallMessage> TYPE =
      new MessageType<>(
          MessageCodes.CALL,
          input ->
              new CallMessage(
                  input.readLong(),
                  WirePrimitives.readText(input),
                  WirePrimitives.readBytes(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeText(output.writeLong(callId), procedureName);
    WirePrimitives.writeBytes(output, argument);
  }
}
