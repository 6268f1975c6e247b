package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.SourceSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit that a coordinator assigns to a worker: some rows of each of a list of source sets. The
 * splits that a snapshot selects are disjoint, and any worker can scan any of them.
 *
 * @param tenant the only tenant whose rows belong to the split, or null
 * @param bucket the only tenant bucket whose rows belong to the split, or {@link #ALL_BUCKETS}
 * @param estimatedRowCount the rows that the tenant and time constraints select
 * @param placementKey the input of rendezvous hashing. All tables give a tenant the same key
 */
public record Split(
    List<SourceSet> sourceSets,
    @Nullable Value tenant,
    int bucket,
    long estimatedRowCount,
    long placementKey) {

  public static final int ALL_BUCKETS = -1;

  /**
   * Divides the split into one for each source set, each with a placement key of its own. This
   * spreads a large tenant or bucket over several workers.
   */
  public List<Split> divideBySourceSet() {
    if (sourceSets.size() == 1) {
      return List.of(this);
    }
    List<Split> parts = new ArrayList<>(sourceSets.size());
    long rowCount = estimatedRowCount / sourceSets.size();
    for (SourceSet set : sourceSets) {
      long key = VectorHasher.hashWords(placementKey, set.id());
      parts.add(new Split(List.of(set), tenant, bucket, rowCount, key));
    }
    return parts;
  }
}
