package io.sluice.execution.reuse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.wire.WirePrimitives;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Identifies a row of {@code system.partial_results}, also for states of an earlier process.
 *
 * @param definitionId tells apart fragments with the same description
 */
record FragmentLabel(long definitionId, String tenant, String description) {
  static FragmentLabel createLabel(FragmentDefinition definition, String tenant) {
    return new FragmentLabel(
        ByteBuffer.wrap(definition.getDigest()).getLong(), tenant, definition.describeOperators());
  }

  static FragmentLabel decode(ByteBuffer content) {
    ByteBuf input = Unpooled.wrappedBuffer(content.order(ByteOrder.BIG_ENDIAN));
    return new FragmentLabel(
        input.readLong(), WirePrimitives.readText(input), WirePrimitives.readText(input));
  }

  byte[] encode() {
    ByteBuf output = Unpooled.buffer().writeLong(definitionId);
    WirePrimitives.writeText(output, tenant);
    WirePrimitives.writeText(output, description);
    return ByteBufUtil.getBytes(output);
  }
}
