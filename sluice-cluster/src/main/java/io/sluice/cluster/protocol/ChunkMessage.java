package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.execution.result.ResultChunk;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Carries a result chunk other than the last one, under credit.
 *
 * @param sequence the position of the chunk in the whole result
 * @param dequeueAction runs on the sender when the transport no longer holds the chunk
 */
public record ChunkMessage(long attemptId, long sequence, ResultChunk chunk, Runnable dequeueAction)
    implements Message {
  public static final MessageType<ChunkMessage> TYPE =
      new MessageType<>(
          MessageCodes.CHUNK,
          input ->
              new ChunkMessage(
                  input.readLong(), input.readLong(), ResultChunk.decode(input), () -> {}));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    chunk.encode(output.writeLong(attemptId).writeLong(sequence));
  }

  @Override
  public void handleDequeue() {
    dequeueAction.run();
  }
}
