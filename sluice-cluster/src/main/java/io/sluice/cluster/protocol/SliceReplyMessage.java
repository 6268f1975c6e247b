package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.source.WireFormat;

/**
 * Answers a {@link SliceRequestMessage}.
 *
 * @param content empty if the worker cannot supply the slice
 * @param releaseAction returns the sender's memory for {@code content}
 */
public record SliceReplyMessage(long requestId, byte[] content, Runnable releaseAction)
    implements Message {
  public static final MessageType<SliceReplyMessage> TYPE =
      new MessageType<>(
          MessageCodes.SLICE_REPLY,
          input -> new SliceReplyMessage(input.readLong(), WireFormat.readBytes(input), () -> {}));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WireFormat.writeBytes(output.writeLong(requestId), content);
  }

  @Override
  public void handleDequeue() {
    releaseAction.run();
  }
}
