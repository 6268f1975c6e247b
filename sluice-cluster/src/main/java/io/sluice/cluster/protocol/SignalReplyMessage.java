package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/** Reports whether a coordinator found the target of a {@link SignalMessage}. */
public record SignalReplyMessage(long requestId, boolean wasApplied) implements Message {
  public static final MessageType<SignalReplyMessage> TYPE =
      new MessageType<>(
          MessageCodes.SIGNAL_REPLY,
          input -> new SignalReplyMessage(input.readLong(), input.readBoolean()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(requestId).writeBoolean(wasApplied);
  }
}
