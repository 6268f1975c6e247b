package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;

/** Tells a coordinator that the sender lost its link to {@code peer} while they shared work. */
public record LinkFailureMessage(NodeAddress peer) implements Message {
  public static final MessageType<LinkFailureMessage> TYPE =
      new MessageType<>(
          MessageCodes.LINK_FAILURE, input -> new LinkFailureMessage(NodeAddress.decode(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    peer.encode(output);
  }
}
