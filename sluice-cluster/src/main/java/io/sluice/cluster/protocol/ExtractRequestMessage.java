package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.segment.PeerRequest;
import io.sluice.storage.segment.RequestPriority;

/**
 * Asks another worker for an extract, a copy, or deleted rows.
 *
 * @param slackNanos the time until the deadline by which the receiver orders its requests; negative
 *     if that has passed
 */
public record ExtractRequestMessage(
    long requestId, RequestPriority priority, long slackNanos, PeerRequest request)
    implements Message {
  public static final MessageType<ExtractRequestMessage> TYPE =
      new MessageType<>(
          MessageCodes.EXTRACT_REQUEST,
          input ->
              new ExtractRequestMessage(
                  input.readLong(),
                  RequestPriority.values()[input.readByte()],
                  input.readLong(),
                  PeerRequest.decodeTagged(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    request.encodeTagged(
        output.writeLong(requestId).writeByte(priority.ordinal()).writeLong(slackNanos));
  }
}
