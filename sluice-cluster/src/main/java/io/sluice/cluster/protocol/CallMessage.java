package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.source.WireFormat;

/** Calls a {@link Procedure}, whose result returns in {@link CallReplyMessage}s. */
record CallMessage(long callId, String procedureName, byte[] argument) implements Message {
  static final MessageType<CallMessage> TYPE =
      new MessageType<>(
          MessageCodes.CALL,
          input ->
              new CallMessage(
                  input.readLong(), WireFormat.readText(input), WireFormat.readBytes(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WireFormat.writeText(output.writeLong(callId), procedureName);
    WireFormat.writeBytes(output, argument);
  }
}
