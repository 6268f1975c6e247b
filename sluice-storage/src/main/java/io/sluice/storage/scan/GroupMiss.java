package io.sluice.storage.scan;

import io.sluice.columnar.Value;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one file group that a scan has not found in memory.
 *
 * @param buckets those of which it needs all rows, and whose segments were unknown
 */
record GroupMiss(GroupView view, RunPinner pinner, List<SegmentRequest> requests, BitSet buckets) {
  GroupMiss(GroupView view, RunPinner pinner) {
    this(view, pinner, new ArrayList<>(), new BitSet());
  }

  boolean listsTenants() {
    return !requests.isEmpty() && requests.getFirst().tenant() != null;
  }

  List<SegmentKey> listKeys() {
    return requests.stream().map(SegmentRequest::key).toList();
  }

  /** Returns a new set of the buckets that have missing rows. */
  BitSet listBuckets() {
    BitSet all = new BitSet();
    all.or(buckets);
    requests.forEach(request -> all.set(request.key().getBucket()));
    return all;
  }

  /** Returns the same rows, with a request for each segment of the buckets that are now known. */
  GroupMiss expandBuckets() {
    GroupMiss expanded = new GroupMiss(view, pinner, new ArrayList<>(requests), new BitSet());
    for (int bucket : buckets.stream().toArray()) {
      BucketDirectory directory = view.getGroup().findDirectory(bucket);
      if (directory == null) {
        expanded.buckets.set(bucket);
      } else {
        directory
            .entries()
            .forEach(entry -> expanded.requests.add(new SegmentRequest(entry.key(), null)));
      }
    }
    return expanded;
  }

  /** Returns the test for the tenants of the missing rows, or null if all rows are missing. */
  @Nullable Predicate<Value> createTenantFilter() {
    if (!view.getGroup().hasTenants()
        || (buckets.cardinality() == TenantBuckets.COUNT
            && view.getGroup().getLayout().findShard() == null)) {
      return null;
    }
    Set<SegmentKey> keys = Set.copyOf(listKeys());
    return tenant -> {
      SegmentKey key = new SegmentKey.Tenant(tenant);
      return buckets.get(key.getBucket())
          || keys.contains(key)
          || keys.contains(view.getGroup().locateKey(key));
    };
  }
}
