package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/** Asks the worker of a new session for a {@link HintRequestMessage}. */
public record HintOfferMessage() implements Message {
  public static final MessageType<HintOfferMessage> TYPE =
      new MessageType<>(MessageCodes.HINT_OFFER, _ -> new HintOfferMessage());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {}
}
