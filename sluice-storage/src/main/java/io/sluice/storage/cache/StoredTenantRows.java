package io.sluice.storage.cache;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.GroupView;
import io.sluice.storage.cache.group.ManifestView;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.source.Manifest;
import java.util.List;

/**
 * The rows that one tenant has in the stored groups of a manifest.
 *
 * @param version changes with those groups and their masks
 */
public record StoredTenantRows(Manifest manifest, long version, long rowCount) {
  /**
   * Lists the manifests of a table in which {@code tenant} has segments of at least {@code
   * minRowCount} rows.
   *
   * @param previous the last result. A merge drops the views of its manifest, which no scan may
   *     renew
   */
  public static List<StoredTenantRows> listRows(
      SegmentCache cache,
      long tableId,
      Value tenant,
      int minRowCount,
      List<StoredTenantRows> previous) {
    previous.forEach(
        rows -> renewManifestView(cache.getTable(rows.manifest().table()), rows.manifest()));
    SegmentKey key = new SegmentKey.Tenant(tenant);
    return cache
        .streamTables()
        .filter(table -> table.getDefinition().getId() == tableId)
        .flatMap(CachedTable::streamManifestViews)
        .map(manifestView -> countRows(manifestView, key, minRowCount))
        .filter(rows -> rows.rowCount() > 0)
        .toList();
  }

  /** Makes all owners load {@code columns}, without which they cannot compute states. */
  public void addHotColumns(SegmentCache cache, List<Column> columns) {
    CachedTable table = cache.getTable(manifest.table());
    var _ =
        cache.reportHotColumns(
            manifest.selectShard(null), table.resolveColumns(columns, cache.getClock().getNanos()));
  }

  private static void renewManifestView(CachedTable table, Manifest manifest) {
    if (!table.hasManifestView(manifest.key())
        && manifest.parts().stream()
            .allMatch(part -> table.findGroup(part.id()) != null && !table.isObsolete(part))) {
      var _ = table.findManifestView(manifest);
    }
  }

  private static StoredTenantRows countRows(
      ManifestView manifestView, SegmentKey key, int minRowCount) {
    long version = 0;
    long rowCount = 0;
    for (GroupView view : manifestView.views()) {
      FileGroup group = view.getGroup();
      int groupRowCount = countSegmentRows(group, key);
      if (groupRowCount >= minRowCount && group.isStored()) {
        version += VectorHasher.hashWords(group.getId(), view.getMaskId());
        rowCount += groupRowCount;
      }
    }
    return new StoredTenantRows(manifestView.manifest(), version, rowCount);
  }

  /** A load of one tenant from sorted files gives a segment, but no directory. */
  private static int countSegmentRows(FileGroup group, SegmentKey key) {
    if (group.findDirectory(key.getBucket()) instanceof BucketDirectory directory) {
      return directory.findEntry(key) instanceof BucketDirectory.Entry entry
              && entry.key().equals(key)
          ? entry.rowCount()
          : 0;
    }
    if (!(group.tryPinSegment(key, List.of()) instanceof Segment segment)) {
      return 0;
    }
    segment.releasePin();
    return segment.getRowCount();
  }
}
