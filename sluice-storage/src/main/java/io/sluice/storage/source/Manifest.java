package io.sluice.storage.source;

import io.sluice.columnar.VectorHasher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a list of file parts. A table's snapshot is a list of manifests: coordinators
 * prune and place those, so the cost of a query does not depend on the number of files.
 *
 * @param id a hash of the versions of all parts
 * @param key stays the same from one version of the manifest to the next
 * @param isClustered whether a tenant's rows can be read without reading most others
 * @param largestTenantRowCount an estimate for the largest tenant, or 0 if none fills a row group
 */
public record Manifest(
    long id,
    long key,
    TableDefinition table,
    List<FilePart> parts,
    boolean isClustered,
    int largestTenantRowCount) {
  public long estimateRetainedBytes() {
    return parts.stream().mapToLong(FilePart::estimateRetainedBytes).sum();
  }

  public long countRows() {
    return parts.stream().mapToLong(FilePart::rowCount).sum();
  }

  /** Returns the version of this manifest that has only {@code selected} of its parts. */
  public Manifest selectParts(List<FilePart> selected) {
    return selected.size() == parts.size()
        ? this
        : createManifest(key, table, List.copyOf(selected), isClustered, largestTenantRowCount);
  }

  /**
   * Returns this version's manifest in a {@linkplain TableDefinition#selectShard shard}, or in the
   * whole table if {@code filter} is null. Each has an id and a key of its own.
   */
  public Manifest selectShard(@Nullable ShardFilter filter) {
    TableDefinition selected = table.selectShard(filter);
    long idChange = table.getId() ^ selected.getId();
    return selected == table
        ? this
        : new Manifest(
            id ^ idChange, key ^ idChange, selected, parts, isClustered, largestTenantRowCount);
  }

  public static Manifest createManifest(
      long key, TableDefinition table, List<FilePart> parts, boolean isClustered) {
    return createManifest(key, table, parts, isClustered, 0);
  }

  public static Manifest createManifest(
      long key,
      TableDefinition table,
      List<FilePart> parts,
      boolean isClustered,
      int largestTenantRowCount) {
    long id = table.getId();
    for (FilePart part : parts) {
      id = VectorHasher.hashWords(id, part.versionId());
    }
    return new Manifest(id, key, table, parts, isClustered, largestTenantRowCount);
  }
}
