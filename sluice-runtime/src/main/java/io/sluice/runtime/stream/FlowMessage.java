package io.sluice.runtime.stream;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.MessageType;
import java.util.List;

/** A control message of a stream. Offsets are cumulative bytes of its frames. */
record FlowMessage(Kind kind, StreamId streamId, long offset) implements StreamMessage {
  static final MessageType<FlowMessage> TYPE = new MessageType<>(3, FlowMessage::decode);

  private static final List<Kind> KINDS = List.of(Kind.values());

  enum Kind {
    /** To a receiver: frames up to the offset wait for credit. */
    BACKLOG,
    /** To a sender: frames up to the offset may be sent. */
    CREDIT,
    /** To a sender: the receiver needs no more of the stream. */
    CLOSE,
    /** To a node: as many bytes as the offset return to its allowance. The stream is irrelevant. */
    ALLOWANCE,
    /** To a node: its allowance is now as many bytes as the offset. The stream is irrelevant. */
    EXTENSION,
    /** To a sender: the receiver has verified the stream. No result waits for this. */
    VERIFIED,
    /** To a receiver, which ignores it: opens the link before the stream's first frame. */
    PROBE
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public boolean isDeferrable() {
    return kind == Kind.VERIFIED;
  }

  @Override
  public void encode(ByteBuf output) {
    streamId.encode(output.writeByte(kind.ordinal()));
    output.writeLong(offset);
  }

  private static FlowMessage decode(ByteBuf input) {
    return new FlowMessage(KINDS.get(input.readByte()), StreamId.decode(input), input.readLong());
  }
}
