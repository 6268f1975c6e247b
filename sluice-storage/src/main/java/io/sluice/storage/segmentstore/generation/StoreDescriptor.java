package io.sluice.storage.segmentstore.generation;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What all clusters that share a store must agree on. Each would otherwise collect the other's
 * objects as garbage. A table's time column and shard key are part of the id of its log instead.
 *
 * @param dataLocations normalized, by the prefix of their tables' names
 */
public record StoreDescriptor(Map<String, String> dataLocations, String tenantColumn) {
  public StoreDescriptor {
    dataLocations = Collections.unmodifiableMap(new TreeMap<>(dataLocations));
  }

  /** Returns whether {@code other} has the same data. Schemas may come and go. */
  boolean isCompatible(StoreDescriptor other) {
    return tenantColumn.equals(other.tenantColumn)
        && dataLocations.values().stream().anyMatch(other.dataLocations::containsValue);
  }

  void encode(ByteBuf output) {
    output.writeInt(dataLocations.size());
    dataLocations.forEach((prefix, location) -> {
      WirePrimitives.writeText(output, prefix);
      WirePrimitives.writeText(output, location);
    });
    WirePrimitives.writeText(output, tenantColumn);
  }

  static StoreDescriptor decode(ByteBuf input) {
    Map<String, String> locations = new TreeMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      locations.put(WirePrimitives.readText(input), WirePrimitives.readText(input));
    }
    return new StoreDescriptor(locations, WirePrimitives.readText(input));
  }

  @Override
  public String toString() {
    return "data_locations=%s, tenant_column=\"%s\""
        .formatted(dataLocations.values(), tenantColumn);
  }
}
