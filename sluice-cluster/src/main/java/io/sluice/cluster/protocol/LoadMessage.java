package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.util.List;

/** Tells another coordinator all that the sender has admitted to the workers. */
public record LoadMessage(List<LevelLoad> loads) implements Message {
  public static final MessageType<LoadMessage> TYPE =
      new MessageType<>(MessageCodes.LOAD, LoadMessage::decode);

  /** The sum of the charges at one level of admission, on the worker with {@code nodeId}. */
  public record LevelLoad(
      String nodeId, int level, long cpuNanos, long memoryBytes, int attemptCount) {}

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeList(
        output,
        loads,
        load -> {
          WirePrimitives.writeText(output, load.nodeId);
          output.writeByte(load.level).writeLong(load.cpuNanos).writeLong(load.memoryBytes);
          output.writeInt(load.attemptCount);
        });
  }

  private static LoadMessage decode(ByteBuf input) {
    return new LoadMessage(
        WirePrimitives.readList(
            input,
            () ->
                new LevelLoad(
                    WirePrimitives.readText(input),
                    input.readUnsignedByte(),
                    input.readLong(),
                    input.readLong(),
                    input.readInt())));
  }
}
