package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.cluster.config.NodeRole;
import io.sluice.columnar.wire.WirePrimitives;

/**
 * What a node tells a coordinator when it joins.
 *
 * @param nodeId stays the same across restarts, and determines the data that a worker owns
 * @param failureDomain is the same for nodes that may fail or restart together
 * @param incarnation differs at each start of the node
 * @param dataOrigin identifies the copy of the data that a worker reads
 */
public record NodeDescription(
    String nodeId,
    String failureDomain,
    long incarnation,
    NodeRole role,
    int threadCount,
    long poolBytes,
    String dataOrigin) {
  static NodeDescription decode(ByteBuf input) {
    return new NodeDescription(
        WirePrimitives.readText(input),
        WirePrimitives.readText(input),
        input.readLong(),
        NodeRole.values()[input.readByte()],
        input.readInt(),
        input.readLong(),
        WirePrimitives.readText(input));
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeText(output, nodeId);
    WirePrimitives.writeText(output, failureDomain);
    output
        .writeLong(incarnation)
        .writeByte(role.ordinal())
        .writeInt(threadCount)
        .writeLong(poolBytes);
    WirePrimitives.writeText(output, dataOrigin);
  }
}
