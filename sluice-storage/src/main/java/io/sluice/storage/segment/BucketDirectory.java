package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The division into segments of the rows that one file group has in one tenant bucket. Its size is
 * bounded however many tenants there are, because the small ones share a remainder.
 */
public record BucketDirectory(List<Entry> entries) {
  public static final BucketDirectory EMPTY = new BucketDirectory(List.of());

  /** Below this size, the fixed memory and scan cost of a segment would exceed that of its rows. */
  private static final int MIN_TENANT_ROW_COUNT = 256;

  private static final int BYTES_PER_ENTRY = 96;

  /** One non-empty segment. */
  public record Entry(SegmentKey key, int rowCount) {}

  /**
   * Divides the tenants of {@code bucket}.
   *
   * @param isSeparate selects tenants that get a segment of their own however few rows they have
   */
  public static BucketDirectory divideTenants(
      int bucket, Map<SegmentKey, Integer> rowCountsByTenant, Predicate<SegmentKey> isSeparate) {
    List<Entry> entries = new ArrayList<>();
    int remainderRowCount = 0;
    for (Map.Entry<SegmentKey, Integer> tenant : rowCountsByTenant.entrySet()) {
      if (tenant.getValue() >= MIN_TENANT_ROW_COUNT || isSeparate.test(tenant.getKey())) {
        entries.add(new Entry(tenant.getKey(), tenant.getValue()));
      } else {
        remainderRowCount += tenant.getValue();
      }
    }
    if (remainderRowCount > 0) {
      entries.add(new Entry(new SegmentKey.Remainder(bucket), remainderRowCount));
    }
    return entries.isEmpty() ? EMPTY : new BucketDirectory(List.copyOf(entries));
  }

  public static BucketDirectory decode(ByteBuf input) {
    return new BucketDirectory(
        WirePrimitives.readList(input, () -> new Entry(SegmentKey.decode(input), input.readInt())));
  }

  public byte[] encode() {
    ByteBuf output = Unpooled.buffer();
    WirePrimitives.writeList(
        output,
        entries,
        entry -> {
          entry.key().encode(output);
          output.writeInt(entry.rowCount());
        });
    return ByteBufUtil.getBytes(output);
  }

  /** Returns the segment that holds the rows of {@code key}, or null if there are none. */
  public @Nullable Entry findEntry(SegmentKey key) {
    // The remainder comes last.
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.key() instanceof SegmentKey.Remainder || entry.key().equals(key)) {
        return entry;
      }
    }
    return null;
  }

  /** Returns a hash of what decides, besides {@code key}, which tenants its segment holds. */
  public long hashMembership(SegmentKey key) {
    long hash = 0;
    if (key instanceof SegmentKey.Remainder) {
      for (Entry entry : entries) {
        if (entry.key() instanceof SegmentKey.Tenant(Value tenant)) {
          hash = VectorHasher.hashWords(hash + 1, VectorHasher.hashValue(tenant));
        }
      }
    }
    return hash;
  }

  public long estimateRetainedBytes() {
    return (long) BYTES_PER_ENTRY * entries.size();
  }
}
