package io.sluice.cluster.protocol;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.runtime.transport.NodeAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The workers that decode chunks for each other, and those from which a unit can be copied.
 *
 * @param ownerIndexes by placement key, the indexes in {@code workers} of the unit's first and
 *     second owner in the map that queries follow
 */
public record PeerDirectory(List<NodeAddress> workers, Map<Long, List<Integer>> ownerIndexes) {
  public static final PeerDirectory EMPTY = new PeerDirectory(List.of(), Map.of());

  public Stream<NodeAddress> streamOwners(long placementKey) {
    return ownerIndexes.getOrDefault(placementKey, List.of()).stream().map(workers::get);
  }

  static PeerDirectory decode(ByteBuf input) {
    List<NodeAddress> workers = WirePrimitives.readList(input, () -> NodeAddress.decode(input));
    Map<Long, List<Integer>> ownerIndexes = new LinkedHashMap<>();
    for (int remainingCount = WirePrimitives.readCount(input);
        remainingCount > 0;
        remainingCount--) {
      ownerIndexes.put(
          input.readLong(),
          WirePrimitives.readList(
              input, () -> Objects.checkIndex(input.readUnsignedShort(), workers.size())));
    }
    return new PeerDirectory(workers, ownerIndexes);
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeList(output, workers, worker -> worker.encode(output));
    WirePrimitives.writeList(
        output,
        List.copyOf(ownerIndexes.entrySet()),
        entry ->
            WirePrimitives.writeList(
                output.writeLong(entry.getKey()), entry.getValue(), output::writeShort));
  }
}
