package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Asks a coordinator for its hints.
 *
 * @param nextSequence the first one that the worker lacks, or {@link #NO_SEQUENCE}
 * @param needsInventory whether the worker may hold rows of parts that have left the catalog
 */
public record HintRequestMessage(long nextSequence, boolean needsInventory) implements Message {
  /** The worker needs the complete hint. */
  public static final long NO_SEQUENCE = -1;

  public static final MessageType<HintRequestMessage> TYPE =
      new MessageType<>(
          MessageCodes.HINT_REQUEST,
          input -> new HintRequestMessage(input.readLong(), input.readBoolean()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(nextSequence).writeBoolean(needsInventory);
  }
}
