package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.runtime.transport.NodeAddress;

/**
 * Asks a coordinator for a session. A node repeats it while it has none.
 *
 * @param target the address that the node dialed, which exposes two addresses of one coordinator
 */
public record JoinMessage(NodeDescription node, NodeAddress target) implements Message {
  public static final MessageType<JoinMessage> TYPE =
      new MessageType<>(
          MessageCodes.JOIN,
          input -> new JoinMessage(NodeDescription.decode(input), NodeAddress.decode(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public boolean opensControlLink() {
    return true;
  }

  @Override
  public void encode(ByteBuf output) {
    node.encode(output);
    target.encode(output);
  }
}
