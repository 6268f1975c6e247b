package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/** Tells a coordinator that the new files of its hints up to {@code sequence} are loaded. */
public record HintLoadedMessage(long sequence) implements Message {
  public static final MessageType<HintLoadedMessage> TYPE =
      new MessageType<>(
          MessageCodes.ADVICE_LOADED, input -> new HintLoadedMessage(input.readLong()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(sequence);
  }
}
