package io.sluice.storage.catalog;

import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.Shard;
import io.sluice.storage.source.ShardFilter;
import io.sluice.storage.source.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The unit that a coordinator assigns to a worker: some rows of each of a list of manifests. The
 * splits that a snapshot selects are disjoint, and any worker can scan any of them.
 *
 * @param tenant the only tenant whose rows belong to the split, or null
 * @param bucket the only tenant bucket whose rows belong to the split, or {@link #ALL_BUCKETS}
 * @param estimatedRowCount the rows that the tenant and time constraints select
 * @param placementKey the input of rendezvous hashing. All tables give a tenant the same key
 */
public record Split(
    List<Manifest> manifests,
    @Nullable Value tenant,
    int bucket,
    long estimatedRowCount,
    long placementKey) {
  public static final int ALL_BUCKETS = -1;

  /** Equal for two splits only if they have the same rows. */
  public record Version(long manifestsHash, @Nullable Value tenant, int bucket) {}

  /** Up to this many manifests for each part, every manifest becomes a part of its own. */
  private static final int MANIFESTS_PER_PART = 8;

  /** Returns the table, or the shard of it, that all of the manifests describe. */
  public TableDefinition getTable() {
    return manifests.getFirst().table();
  }

  /** Returns the shard to which all of the split's manifests are restricted, or null. */
  public @Nullable Shard findShard() {
    return getTable().getLayout().findShard();
  }

  /**
   * Returns those of the split's rows that pass {@code filter}, of which there are about {@code
   * rowCount}.
   */
  public Split selectShard(ShardFilter filter, long rowCount) {
    List<Manifest> selected = new ArrayList<>(manifests.size());
    manifests.forEach(manifest -> selected.add(manifest.selectShard(filter)));
    return new Split(selected, tenant, bucket, rowCount, filter.shard().getPlacementKey());
  }

  public Version getVersion() {
    long hash = 0;
    for (Manifest manifest : manifests) {
      hash = VectorHasher.hashWords(hash, manifest.id());
    }
    return new Version(hash, tenant, bucket);
  }

  /**
   * Divides the split's manifests by hash among {@code partCount} parts, or few manifests one by
   * one, each with a placement key of its own. This spreads a large tenant or bucket over several
   * workers. The first part keeps this split's key, and doubling {@code partCount} changes the key
   * of only half of the manifests.
   *
   * @param partCount a power of two
   */
  public List<Split> divideByManifest(int partCount) {
    if (manifests.size() == 1) {
      return List.of(this);
    }
    // With few manifests, hash collisions would make some parts several times larger than the mean.
    boolean isSeparate = manifests.size() <= MANIFESTS_PER_PART * partCount;
    Map<Long, List<Manifest>> manifestsByPart = new LinkedHashMap<>();
    for (Manifest manifest : manifests) {
      long partId = isSeparate ? manifest.key() : manifest.key() & (partCount - 1);
      manifestsByPart.computeIfAbsent(partId, _ -> new ArrayList<>(1)).add(manifest);
    }
    List<Split> parts = new ArrayList<>(manifestsByPart.size());
    double rowsPerManifest = (double) estimatedRowCount / manifests.size();
    manifestsByPart.forEach((partId, members) -> {
      long key = partId == 0 ? placementKey : VectorHasher.hashWords(placementKey, partId);
      parts.add(new Split(members, tenant, bucket, (long) (rowsPerManifest * members.size()), key));
    });
    return parts;
  }
}
