package io.sluice.cluster.placement;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.catalog.Split;
/**
 * Chooses the key whose owners get a query. Thread-safe, and approximate: tenants may share a flag.
 *
 * <p>A hot tenant's queries go to many workers. If the tenant is too large for one worker's memory,
 * each of them would keep reading all of it from disk. Such a tenant therefore has a key for each
 * manifest, so that a worker gets its queries for only a few ranges of time.
 */
final class AffinityKeys {
  private static final int FLAG_COUNT = 1 << 12;

  /** A tenant is too large once one query scans a row for each this many bytes of a pool. */
  private static final int POOL_BYTES_PER_ROW = 96;

  /** A flag is only ever set, so a race delays it at most. */
  private final boolean[] isOversized = new boolean[FLAG_COUNT];

  long chooseKey(Split split, long poolBytes) {
    Value tenant = split.tenant();
    if (tenant == null) {
      return split.placementKey();
    }
    int index = (int) VectorHasher.hashValue(tenant) & (FLAG_COUNT - 1);
    if (split.estimatedRowCount() > poolBytes / POOL_BYTES_PER_ROW) {
      isOversized[index] = true;
    }
    return isOversized[index] ? VectorHasher.hashWords(split.placementKey(), split.manifests().get(split.manifests().size() / 2).key()) : split.placementKey();
  }
}
