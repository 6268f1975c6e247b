package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/** Asks a coordinator to apply {@code signal} and to send a {@link SignalReplyMessage}. */
public record SignalMessage(long requestId, Signal signal) implements Message {
  public static final MessageType<SignalMessage> TYPE =
      new MessageType<>(
          MessageCodes.SIGNAL, input -> new SignalMessage(input.readLong(), Signal.decode(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    signal.encode(output.writeLong(requestId));
  }
}
