package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Carries one encoded {@link CacheHint}.
 *
 * @param sequence increases by one from each message to the next
 * @param isComplete whether the hint is the coordinator's whole state, and not a change to it
 */
public record CacheHintMessage(long sequence, boolean isComplete, byte[] content)
    implements Message {
  public static final MessageType<CacheHintMessage> TYPE =
      new MessageType<>(
          MessageCodes.CACHE_ADVICE,
          input ->
              new CacheHintMessage(
                  input.readLong(), input.readBoolean(), WirePrimitives.readBytes(input)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeBytes(output.writeLong(sequence).writeBoolean(isComplete), content);
  }
}
