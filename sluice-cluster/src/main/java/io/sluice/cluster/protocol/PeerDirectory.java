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
 * @param activeCount how many of the first {@code workers} get queries. The others are suspected,
 *     ejected, starting or draining, and only supply copies for which no query waits
 * @param decoderCount how many of the first {@code workers} decode chunks for which no query waits:
 *     the active and the suspected ones. Most suspicions end at once, and a chunk that moves to
 *     another worker is decoded again
 * @param ownerIndexes by placement key, the indexes in {@code workers} of the unit's owners, from
 *     the best source on
 */
public record PeerDirectory(
    List<NodeAddress> workers,
    int activeCount,
    int decoderCount,
    Map<Long, List<Integer>> ownerIndexes) {
  public static final PeerDirectory EMPTY = new PeerDirectory(List.of(), 0, 0, Map.of());

  public List<NodeAddress> listActiveWorkers() {
    return workers.subList(0, activeCount);
  }

  public List<NodeAddress> listDecoders(boolean includesSuspected) {
    return workers.subList(0, includesSuspected ? decoderCount : activeCount);
  }

  public Stream<NodeAddress> streamOwners(long placementKey, boolean includesInactive) {
    return ownerIndexes.getOrDefault(placementKey, List.of()).stream()
        .filter(index -> includesInactive || index < activeCount)
        .map(workers::get);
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
    int activeCount = Objects.checkIndex(input.readUnsignedShort(), workers.size() + 1);
    int decoderCount = Objects.checkIndex(input.readUnsignedShort(), workers.size() + 1);
    return new PeerDirectory(workers, activeCount, decoderCount, ownerIndexes);
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeList(output, workers, worker -> worker.encode(output));
    WirePrimitives.writeList(
        output,
        List.copyOf(ownerIndexes.entrySet()),
        entry ->
            WirePrimitives.writeList(
                output.writeLong(entry.getKey()), entry.getValue(), output::writeShort));
    output.writeShort(activeCount).writeShort(decoderCount);
  }
}
