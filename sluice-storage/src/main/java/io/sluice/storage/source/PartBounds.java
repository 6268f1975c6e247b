package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a node needs, besides partition values, to exclude a file part whose footer it cannot read.
 *
 * @param ranges those that a table format states, by {@link FileBinder#hashColumn}, since a cached
 *     part may precede a change of the column
 * @param overriddenKeys see {@link HivePartitions#findOverriddenKeys}
 */
record PartBounds(Map<Long, FileDefect.ValueRange> ranges, Set<String> overriddenKeys) {
  static final PartBounds NONE = new PartBounds(Map.of(), Set.of());

  ChunkStatistics getStatistics(long columnHash) {
    return ranges.get(columnHash) instanceof FileDefect.ValueRange(Value min, Value max)
        ? new ChunkStatistics(min, max, 0, -1, 0)
        : ChunkStatistics.UNKNOWN;
  }

  void encode(ByteBuf output) {
    WirePrimitives.writeList(
        output,
        List.copyOf(ranges.entrySet()),
        entry -> {
          WirePrimitives.writeValue(output.writeLong(entry.getKey()), entry.getValue().min());
          WirePrimitives.writeValue(output, entry.getValue().max());
        });
    WirePrimitives.writeList(
        output,
        overriddenKeys.stream().sorted().toList(),
        key -> WirePrimitives.writeText(output, key));
  }

  static PartBounds decode(ByteBuf input) {
    Map<Long, FileDefect.ValueRange> ranges = new HashMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      ranges.put(
          input.readLong(),
          new FileDefect.ValueRange(
              WirePrimitives.readValue(input), WirePrimitives.readValue(input)));
    }
    return new PartBounds(
        ranges, Set.copyOf(WirePrimitives.readList(input, () -> WirePrimitives.readText(input))));
  }
}
