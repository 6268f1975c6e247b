package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A fragment of the answer to a {@link ExtractRequestMessage}. A link holds a whole message in
 * direct memory, of which a node has little.
 *
 * @param extractBytes 0 if the worker cannot supply the extract
 * @param offset of {@code content} in the extract
 * @param releaseAction returns the sender's memory for {@code content}
 */
public record ExtractReplyMessage(
    long requestId, int extractBytes, int offset, ByteBuffer content, Runnable releaseAction)
    implements Message {
  public static final MessageType<ExtractReplyMessage> TYPE =
      new MessageType<>(
          MessageCodes.EXTRACT_REPLY,
          input ->
              new ExtractReplyMessage(
                  input.readLong(),
                  input.readInt(),
                  input.readInt(),
                  ByteBuffer.wrap(WirePrimitives.readBytes(input)),
                  () -> {}));

  private static final int MAX_FRAGMENT_BYTES = 128 << 10;

  /** Divides {@code extract} into messages, the last of which runs {@code releaseAction}. */
  public static List<ExtractReplyMessage> divideExtract(
      long requestId, byte[] extract, Runnable releaseAction) {
    List<ExtractReplyMessage> fragments = new ArrayList<>();
    for (int offset = 0;
        offset < extract.length || fragments.isEmpty();
        offset += MAX_FRAGMENT_BYTES) {
      int length = Math.min(MAX_FRAGMENT_BYTES, extract.length - offset);
      fragments.add(
          new ExtractReplyMessage(
              requestId,
              extract.length,
              offset,
              ByteBuffer.wrap(extract, offset, length),
              offset + length == extract.length ? releaseAction : () -> {}));
    }
    return fragments;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(requestId).writeInt(extractBytes).writeInt(offset);
    output
        .writeInt(content.remaining())
        .writeBytes(
            content.array(), content.arrayOffset() + content.position(), content.remaining());
  }

  @Override
  public void handleDequeue() {
    releaseAction.run();
  }
}
