package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A fragment of the answer to a {@link SliceRequestMessage}. A link holds a whole message in direct
 * memory, of which a node has little.
 *
 * @param sliceBytes 0 if the worker cannot supply the slice
 * @param offset of {@code content} in the slice
 * @param releaseAction returns the sender's memory for {@code content}
 */
public record SliceReplyMessage(
    long requestId, int sliceBytes, int offset, ByteBuffer content, Runnable releaseAction)
    implements Message {
  public static final MessageType<SliceReplyMessage> TYPE =
      new MessageType<>(
          MessageCodes.SLICE_REPLY,
          input ->
              new SliceReplyMessage(
                  input.readLong(),
                  input.readInt(),
                  input.readInt(),
                  ByteBuffer.wrap(WirePrimitives.readBytes(input)),
                  () -> {}));

  private static final int MAX_FRAGMENT_BYTES = 128 << 10;

  /** Divides {@code slice} into messages, the last of which runs {@code releaseAction}. */
  public static List<SliceReplyMessage> divideSlice(
      long requestId, byte[] slice, Runnable releaseAction) {
    List<SliceReplyMessage> fragments = new ArrayList<>();
    for (int offset = 0;
        offset < slice.length || fragments.isEmpty();
        offset += MAX_FRAGMENT_BYTES) {
      int length = Math.min(MAX_FRAGMENT_BYTES, slice.length - offset);
      fragments.add(
          new SliceReplyMessage(
              requestId,
              slice.length,
              offset,
              ByteBuffer.wrap(slice, offset, length),
              offset + length == slice.length ? releaseAction : () -> {}));
    }
    return fragments;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(requestId).writeInt(sliceBytes).writeInt(offset);
    output.writeInt(content.remaining()).writeBytes(content.duplicate());
  }

  @Override
  public void handleDequeue() {
    releaseAction.run();
  }
}
