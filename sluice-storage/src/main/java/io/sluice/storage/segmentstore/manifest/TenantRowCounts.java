package io.sluice.storage.segmentstore.manifest;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import io.sluice.storage.segmentstore.format.Section;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows that have ever been indexed for a table's largest tenants, for estimates. Rows in
 * sections that mix tenants are not counted, and removals are not subtracted.
 */
public record TenantRowCounts(Map<Value, Long> countsByTenant) {
  static final TenantRowCounts EMPTY = new TenantRowCounts(Map.of());

  private static final int MAX_TENANT_COUNT = 8192;

  TenantRowCounts addBatches(List<IndexedBatch> batches) {
    if (batches.isEmpty()) {
      return this;
    }
    Map<Value, Long> counts = new LinkedHashMap<>(countsByTenant);
    for (IndexedBatch batch : batches) {
      for (Section section : batch.sections()) {
        if (section.tenant() instanceof Value tenant) {
          counts.merge(tenant, (long) section.rowCount(), Long::sum);
        }
      }
    }
    if (counts.size() > MAX_TENANT_COUNT) {
      counts.entrySet().stream()
          .sorted(Map.Entry.comparingByValue())
          .limit(counts.size() - MAX_TENANT_COUNT / 2)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(counts::remove);
    }
    return new TenantRowCounts(Collections.unmodifiableMap(counts));
  }

  void encode(ByteBuf output) {
    output.writeInt(countsByTenant.size());
    countsByTenant.forEach(
        (tenant, count) -> WirePrimitives.writeValue(output.writeLong(count), tenant));
  }

  static TenantRowCounts decode(ByteBuf input) {
    Map<Value, Long> counts = new LinkedHashMap<>();
    for (int remaining = WirePrimitives.readCount(input); remaining > 0; remaining--) {
      long count = input.readLong();
      counts.put(WirePrimitives.readValue(input), count);
    }
    return new TenantRowCounts(Collections.unmodifiableMap(counts));
  }
}
