package io.sluice.storage.source;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;

/** The division of tenants into a fixed number of buckets, which is the same for all tables. */
public final class TenantBuckets {
  public static final int COUNT = 256;

  private static final int SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(COUNT);

  private TenantBuckets() {}

  public static int getBucket(Value tenant) {
    return (int) (VectorHasher.hashValue(tenant) >>> SHIFT);
  }

  /** Returns the key by which rendezvous hashing assigns {@code bucket} to a worker. */
  public static long getPlacementKey(int bucket) {
    return VectorHasher.hashLong(bucket + 1);
  }
}
