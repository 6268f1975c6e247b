package io.sluice.runtime.stream;

import io.netty.buffer.ByteBuf;

/** Identifies the stream between one sender and one receiver of a channel. */
record StreamId(ChannelId channelId, int senderIndex, int receiverIndex) {
  static StreamId decode(ByteBuf input) {
    ChannelId channelId = new ChannelId(input.readLong(), input.readInt());
    return new StreamId(channelId, input.readUnsignedShort(), input.readUnsignedShort());
  }

  void encode(ByteBuf output) {
    output.writeLong(channelId.attemptId()).writeInt(channelId.channelIndex());
    output.writeShort(senderIndex).writeShort(receiverIndex);
  }
}
