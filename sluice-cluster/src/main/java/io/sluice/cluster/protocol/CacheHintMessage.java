package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Carries one encoded {@link CacheHint}.
 *
 * @param sequence increases by one from each message to the next
 */
public record CacheHintMessage(long sequence, Kind kind, byte[] content) implements Message {
  /** What the hint says about the coordinator's state. */
  public enum Kind {
    CHANGE,

    /** The whole state but the list of the catalog's parts, which an empty cache does not need. */
    STATE,
    STATE_AND_INVENTORY
  }

  public static final MessageType<CacheHintMessage> TYPE =
      new MessageType<>(
          MessageCodes.CACHE_ADVICE,
          input ->
              new CacheHintMessage(
                  input.readLong(), Kind.values()[input.readByte()], Message.readPayload(input)));

  public boolean isComplete() {
    return kind != Kind.CHANGE;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(sequence).writeByte(kind.ordinal());
  }

  @Override
  public ByteBuf getPayload() {
    return Unpooled.wrappedBuffer(content);
  }
}
