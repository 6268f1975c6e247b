package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.ValueOrder;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The division of a source set's rows into segments, found by reading its tenant column. Its size
 * is bounded however many tenants there are, because small ones share a segment for each bucket.
 */
public final class TenantDirectory {
  /** Below this size, the fixed memory and scan cost of a segment would exceed that of its rows. */
  private static final int MIN_TENANT_ROW_COUNT = 256;

  private static final int BYTES_PER_SEGMENT = 160;

  /** The segments of tenants in the order of their values, and then the remainders. */
  private final Map<SegmentKey, Entry> entries = new LinkedHashMap<>();

  private final Map<Integer, List<SegmentKey>> keysByBucket = new HashMap<>();

  /** One non-empty segment. */
  public record Entry(SegmentKey key, int bucket, int rowCount) {}

  private TenantDirectory() {}

  /** Counts the rows of each tenant of {@code data}, through {@code peers} if given. Blocks. */
  public static TenantDirectory readDirectory(
      SourceData data, @Nullable SliceSource peers, MemoryBudget budget) {
    TableLayout layout = data.getIndex().getLayout();
    TenantCounter counter = new TenantCounter(layout, budget);
    new SetScanner(data, peers)
        .readTenants(
            data.getIndex().selectAllRowGroups(), SliceRequest.TenantCounts::new, counter, budget);
    return createDirectory(
        layout.getType(layout.tenantColumnIndex()),
        counter.getCoder().getTenants(),
        counter.getRowCounts());
  }

  /** Returns the non-empty segments, with neighboring tenants next to each other. */
  public Collection<Entry> listEntries() {
    return entries.values();
  }

  public List<SegmentKey> listKeys(int bucket) {
    return keysByBucket.getOrDefault(bucket, List.of());
  }

  /** Returns the key of the segment that holds the rows of {@code tenant}, if it has any. */
  public SegmentKey findKey(Value tenant) {
    SegmentKey key = new SegmentKey.Tenant(tenant);
    return entries.containsKey(key)
        ? key
        : new SegmentKey.Remainder(TenantBuckets.getBucket(tenant));
  }

  public int getRowCount(SegmentKey key) {
    Entry entry = entries.get(key);
    return entry == null ? 0 : entry.rowCount();
  }

  public long estimateRetainedBytes() {
    return (long) BYTES_PER_SEGMENT * entries.size();
  }

  private static TenantDirectory createDirectory(
      DataType type, FlatVector tenants, int[] rowCounts) {
    List<Integer> largeCodes = new ArrayList<>();
    int[] remainderRowCounts = new int[TenantBuckets.COUNT];
    for (int code = 0; code < tenants.getRowCount(); code++) {
      if (rowCounts[code] >= MIN_TENANT_ROW_COUNT) {
        largeCodes.add(code);
      } else {
        remainderRowCounts[TenantBuckets.getBucket(tenants.getValue(code))] += rowCounts[code];
      }
    }
    largeCodes.sort((left, right) -> ValueOrder.compareRows(type, tenants, left, tenants, right));
    TenantDirectory directory = new TenantDirectory();
    for (int code : largeCodes) {
      Value tenant = tenants.getValue(code);
      directory.addEntry(
          new SegmentKey.Tenant(tenant), TenantBuckets.getBucket(tenant), rowCounts[code]);
    }
    for (int bucket = 0; bucket < remainderRowCounts.length; bucket++) {
      if (remainderRowCounts[bucket] > 0) {
        directory.addEntry(new SegmentKey.Remainder(bucket), bucket, remainderRowCounts[bucket]);
      }
    }
    return directory;
  }

  private void addEntry(SegmentKey key, int bucket, int rowCount) {
    entries.put(key, new Entry(key, bucket, rowCount));
    keysByBucket.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(key);
  }
}
