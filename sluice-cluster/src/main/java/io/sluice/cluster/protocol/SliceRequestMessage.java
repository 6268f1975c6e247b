package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.segment.SliceRequest;

/** Asks another worker for a slice. */
public record SliceRequestMessage(long requestId, SliceRequest request) implements Message {
  public static final MessageType<SliceRequestMessage> TYPE =
      new MessageType<>(
          MessageCodes.SLICE_REQUEST,
          input -> new SliceRequestMessage(input.readLong(), SliceRequest.decode(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    request.encode(output.writeLong(requestId));
  }
}
