package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.execution.reuse.RecurringFragment;
import io.sluice.runtime.transport.Message;
import io.sluice.runtime.transport.MessageType;

/**
 * Lets another owner of a fragment's rows aggregate {@code rowCount} of them ahead of its queries.
 * No answer depends on it.
 */
public record FragmentCreditMessage(byte[] encodedFragment, long rowCount) implements Message {
  public static final MessageType<FragmentCreditMessage> TYPE =
      new MessageType<>(
          MessageCodes.FRAGMENT_CREDIT,
          input -> new FragmentCreditMessage(WirePrimitives.readBytes(input), input.readLong()));

  public FragmentCreditMessage(RecurringFragment fragment, long rowCount) {
    this(PlanCodec.encodeFragment(fragment), rowCount);
  }

  public RecurringFragment decodeFragment() {
    return PlanCodec.decodeFragment(encodedFragment);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(ByteBuf output) {
    WirePrimitives.writeBytes(output, encodedFragment);
    output.writeLong(rowCount);
  }
}
