package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import java.util.BitSet;

/** Tells a coordinator that tenant queries keep missing {@code columns} of a table definition. */
public record HotColumnsMessage(long tableId, BitSet columns) implements Message {
  public static final MessageType<HotColumnsMessage> TYPE =
      new MessageType<>(
          MessageCodes.HOT_COLUMNS,
          input ->
              new HotColumnsMessage(
                  input.readLong(), BitSet.valueOf(WirePrimitives.readBytes(input))));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeBytes(output.writeLong(tableId), columns.toByteArray());
  }
}
