package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Grants result credit to an attempt, or cancels an attempt or a reservation.
 *
 * @param chunkCredit the chunks that the attempt may send in all, or a negative value to cancel it
 */
public record AttemptControlMessage(long attemptId, long chunkCredit) implements Message {
  public static final MessageType<AttemptControlMessage> TYPE =
      new MessageType<>(
          MessageCodes.ATTEMPT_CONTROL,
          input -> new AttemptControlMessage(input.readLong(), input.readLong()));

  /** The chunks that an attempt may send before any grant. */
  public static final long INITIAL_CREDIT = 1;

  private static final long CANCEL = -1;
  private static final long DEFERRABLE_CANCEL = -2;

  public static AttemptControlMessage createCancel(long attemptId) {
    return new AttemptControlMessage(attemptId, CANCEL);
  }

  /** Creates the cancellation of an attempt that only waits for acknowledgements. */
  public static AttemptControlMessage createDeferrableCancel(long attemptId) {
    return new AttemptControlMessage(attemptId, DEFERRABLE_CANCEL);
  }

  public boolean isCancel() {
    return chunkCredit < 0;
  }

  @Override
  public boolean isDeferrable() {
    return chunkCredit == DEFERRABLE_CANCEL;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    output.writeLong(attemptId).writeLong(chunkCredit);
  }
}
