package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.source.WireFormat;

/**
 * Answers a {@link SliceRequestMessage}.
 *
 * @param releaseAction returns the sender's memory for {@code content}
 */
public record SliceReplyMessage(
    long requestId, Outcome outcome, byte[] content, Runnable releaseAction) implements Message {
  public static final MessageType<SliceReplyMessage> TYPE =
      new MessageType<>(
          MessageCodes.SLICE_REPLY,
          input ->
              new SliceReplyMessage(
                  input.readLong(),
                  Outcome.values()[input.readByte()],
                  WireFormat.readBytes(input),
                  () -> {}));

  /** What became of the request. */
  public enum Outcome {
    SUPPLIED,
    /** The request has to be repeated with the set's descriptor. */
    UNKNOWN_SET,
    UNAVAILABLE
  }

  public static SliceReplyMessage createEmpty(long requestId, Outcome outcome) {
    return new SliceReplyMessage(requestId, outcome, new byte[0], () -> {});
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WireFormat.writeBytes(output.writeLong(requestId).writeByte(outcome.ordinal()), content);
  }

  @Override
  public void handleDequeue() {
    releaseAction.run();
  }
}
