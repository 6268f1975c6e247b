package io.sluice.storage.source;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import java.util.BitSet;

/** The division of tenants into a fixed number of buckets, which is the same for all tables. */
public final class TenantBuckets {
  public static final int COUNT = 256;

  private static final int SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(COUNT);

  private TenantBuckets() {}

  public static int getBucket(Value tenant) {
    return (int) (VectorHasher.hashValue(tenant) >>> SHIFT);
  }

  public static int getBucket(FlatVector tenants, int row) {
    return (int) (VectorHasher.hashRow(tenants, row) >>> SHIFT);
  }

  /** Returns a new set of all buckets. */
  public static BitSet selectAllBuckets() {
    BitSet buckets = new BitSet(COUNT);
    buckets.set(0, COUNT);
    return buckets;
  }

  /** Returns the key by which rendezvous hashing assigns {@code bucket} to a worker. */
  public static long getPlacementKey(int bucket) {
    return VectorHasher.hashLong(bucket + 1);
  }
}
