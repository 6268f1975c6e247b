package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.segment.PeerRequest;

/** Asks another worker for an extract, a copy, or deleted rows. */
public record ExtractRequestMessage(long requestId, boolean isBackground, PeerRequest request)
    implements Message {
  public static final MessageType<ExtractRequestMessage> TYPE =
      new MessageType<>(
          MessageCodes.EXTRACT_REQUEST,
          input ->
              new ExtractRequestMessage(
                  input.readLong(), input.readBoolean(), PeerRequest.decodeTagged(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    request.encodeTagged(output.writeLong(requestId).writeBoolean(isBackground));
  }
}
