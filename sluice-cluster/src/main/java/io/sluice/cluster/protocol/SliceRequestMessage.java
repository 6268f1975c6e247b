package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.segment.SliceRequest;
import io.sluice.storage.source.SourceSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks another worker for a slice of a source set.
 *
 * @param set null unless the worker has replied that it does not know {@code setId}
 */
public record SliceRequestMessage(
    long requestId, long setId, @Nullable SourceSet set, SliceRequest request) implements Message {
  public static final MessageType<SliceRequestMessage> TYPE =
      new MessageType<>(
          MessageCodes.SLICE_REQUEST,
          input ->
              new SliceRequestMessage(
                  input.readLong(),
                  input.readLong(),
                  input.readBoolean() ? SourceSet.decode(input) : null,
                  SliceRequest.decode(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(requestId).writeLong(setId).writeBoolean(set != null);
    if (set != null) {
      set.encode(output);
    }
    request.encode(output);
  }
}
