package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.SourceSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /** Up to this many sets for each part, every set becomes a part of its own. */
  private static final int SETS_PER_PART = 8;

  /**
   * Divides the split's source sets by hash among {@code partCount} parts, or few sets one by one,
   * each with a placement key of its own. This spreads a large tenant or bucket over several
   * workers. The first part keeps this split's key, and doubling {@code partCount} changes the key
   * of only half of the sets.
   *
   * @param partCount a power of two
   */
  public List<Split> divideBySourceSet(int partCount) {
    if (sourceSets.size() == 1) {
      return List.of(this);
    }
    // With few sets, hash collisions would make some parts several times larger than the mean.
    boolean isSeparate = sourceSets.size() <= SETS_PER_PART * partCount;
    Map<Long, List<SourceSet>> setsByPart = new LinkedHashMap<>();
    for (SourceSet set : sourceSets) {
      long partId = isSeparate ? set.id() : set.id() & (partCount - 1);
      setsByPart.computeIfAbsent(partId, _ -> new ArrayList<>(1)).add(set);
    }
    List<Split> parts = new ArrayList<>(setsByPart.size());
    double rowsPerSet = (double) estimatedRowCount / sourceSets.size();
    setsByPart.forEach((partId, sets) -> {
      long key = partId == 0 ? placementKey : VectorHasher.hashWords(placementKey, partId);
      parts.add(new Split(sets, tenant, bucket, (long) (rowsPerSet * sets.size()), key));
    });
    return parts;
  }
}
