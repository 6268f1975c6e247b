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
 * The unit that a coordinator assigns to a worker: some rows of the segment store and of a list of
 * manifests. The splits that a snapshot selects are disjoint, and any worker can scan any of them.
 *
 * @param manifests the parts that are read from their files
 * @param tenant the only tenant whose rows belong to the split, or null
 * @param bucket the only tenant bucket whose rows belong to the split, or {@link #ALL_BUCKETS}
 * @param estimatedRowCount the rows that the tenant and time constraints select
 * @param placementKey the input of rendezvous hashing. All tables give a tenant the same key
 * @param indexed null if no row is read from the segment store
 */
public record Split(
    List<Manifest> manifests,
    @Nullable Value tenant,
    int bucket,
    long estimatedRowCount,
    long placementKey,
    @Nullable Indexed indexed) {
  public static final int ALL_BUCKETS = -1;

  /**
   * Up to this many rows in small unindexed parts are decoded into memory, and more are streamed.
   */
  public static final int MAX_TAIL_ROW_COUNT = 4 << 20;

  /**
   * The rows of a split in the segment store.
   *
   * @param table the snapshot's table, or the split's shard of it
   * @param tablePartition the index of the partition, if the table has no tenants
   */
  public record Indexed(IndexedSnapshot snapshot, TableDefinition table, int tablePartition) {
    public Indexed selectShard(@Nullable ShardFilter filter) {
      return new Indexed(snapshot, snapshot.getTable().selectShard(filter), tablePartition);
    }
  }

  /** Equal for two splits only if they have the same rows. */
  public record Version(long manifestsHash, @Nullable Value tenant, int bucket) {}

  /** Up to this many manifests for each part, every manifest becomes a part of its own. */
  private static final int MANIFESTS_PER_PART = 8;

  /** Creates a split whose rows are all read from their files. */
  public Split(
      List<Manifest> manifests,
      @Nullable Value tenant,
      int bucket,
      long estimatedRowCount,
      long placementKey) {
    this(manifests, tenant, bucket, estimatedRowCount, placementKey, null);
  }

  /** Returns this split, which has no manifests, with those of {@code files}. */
  Split addFiles(Split files) {
    return new Split(
        files.manifests,
        tenant,
        bucket,
        estimatedRowCount + files.estimatedRowCount,
        placementKey,
        indexed);
  }

  /** Returns the table, or the shard of it, that all of the manifests describe. */
  public TableDefinition getTable() {
    return indexed != null ? indexed.table() : manifests.getFirst().table();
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
    return new Split(
        selected,
        tenant,
        bucket,
        rowCount,
        filter.shard().getPlacementKey(),
        indexed == null ? null : indexed.selectShard(filter));
  }

  public Version getVersion() {
    long hash =
        indexed == null
            ? 0
            : VectorHasher.hashWords(
                indexed.snapshot().getId() + indexed.tablePartition(), indexed.table().getId());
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
    if (indexed != null || manifests.size() == 1) {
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
