package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;
import io.sluice.storage.source.WireFormat;
import java.util.BitSet;

/** Tells a coordinator that tenant queries keep missing {@code columns} of a source set. */
public record FillReportMessage(long setId, BitSet columns) implements Message {
  public static final MessageType<FillReportMessage> TYPE =
      new MessageType<>(
          MessageCodes.FILL_REPORT,
          input ->
              new FillReportMessage(input.readLong(), BitSet.valueOf(WireFormat.readBytes(input))));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WireFormat.writeBytes(output.writeLong(setId), columns.toByteArray());
  }
}
