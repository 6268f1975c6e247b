package io.sluice.runtime.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * One frame on its way to a receiver.
 *
 * @param onAllowance whether the frame used the peer's allowance instead of granted credit
 * @param end the stream's totals if this is its last frame
 * @param owner the sender whose memory holds the frame; null in a decoded message
 */
record DataMessage(
    StreamId streamId,
    long sequence,
    boolean onAllowance,
    Frame frame,
    @Nullable Totals end,
    @Nullable FrameSender owner)
    implements StreamMessage {
  static final MessageType<DataMessage> TYPE = new MessageType<>(2, DataMessage::decode);

  /** The sums over all frames of a stream. */
  record Totals(long rowCount, long checksum) {}

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    streamId.encode(output);
    output.writeLong(sequence).writeBoolean(onAllowance);
    output.writeBoolean(end != null);
    if (end != null) {
      output.writeLong(end.rowCount()).writeLong(end.checksum());
    }
    output.writeInt(frame.rowCount()).writeLong(frame.checksum());
  }

  @Override
  public ByteBuf getPayload() {
    return Unpooled.wrappedBuffer(frame.data(), 0, frame.length());
  }

  @Override
  public void handleDequeue() {
    if (owner != null && frame.length() > 0) {
      owner.releaseSentFrame(streamId.receiverIndex(), frame);
    }
  }

  private static DataMessage decode(ByteBuf input) {
    StreamId streamId = StreamId.decode(input);
    long sequence = input.readLong();
    boolean onAllowance = input.readBoolean();
    Totals end = input.readBoolean() ? new Totals(input.readLong(), input.readLong()) : null;
    int rowCount = input.readInt();
    long checksum = input.readLong();
    byte[] data = Message.readPayload(input);
    Frame frame = new Frame(data, data.length, rowCount, checksum);
    return new DataMessage(streamId, sequence, onAllowance, frame, end, null);
  }
}
