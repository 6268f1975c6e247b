package io.sluice.runtime.stream;

import io.netty.buffer.ByteBuf;

/** Identifies a channel in the cluster. An attempt id is never reused. */
public record ChannelId(long attemptId, int channelIndex) {
  static ChannelId decode(ByteBuf input) {
    return new ChannelId(input.readLong(), input.readInt());
  }

  void encode(ByteBuf output) {
    output.writeLong(attemptId).writeInt(channelIndex);
  }
}
