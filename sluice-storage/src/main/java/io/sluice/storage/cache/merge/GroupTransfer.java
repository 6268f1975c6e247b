package io.sluice.storage.cache.merge;

import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.CachedTable;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.load.ColumnStore;
import io.sluice.storage.cache.load.GroupWriter;
import io.sluice.storage.cache.load.LoadCause;
import io.sluice.storage.cache.resource.EvictionQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.source.TenantBuckets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a table the cached rows of a file group of another schema with the same {@linkplain
 * io.sluice.storage.source.TableDefinition#getRowOrderId row order}. Both groups share the arrays
 * of the columns that the schemas have in common, so adding or dropping a column reloads no other.
 */
public final class GroupTransfer {
  private final FileGroup source;
  private final FileGroup target;

  /** The target's column for each loaded column of the source that it also has. */
  private final Map<CachedColumn, CachedColumn> columns = new LinkedHashMap<>();

  private GroupTransfer(FileGroup source, CachedTable table) {
    this.source = source;
    this.target =
        new FileGroup(
            table,
            source.getParts(),
            source.getErasedRows(),
            source.getManifestKey(),
            List.of(source));
    target.inheritSchemaHistory(source);
    for (CachedColumn column : source.listLoadedColumns()) {
      table.findEqualColumn(column).ifPresent(equal -> columns.put(column, equal));
    }
  }

  /** Adds a copy of {@code source} to {@code table}, unless that has any of its parts. Blocks. */
  public static void transferGroup(FileGroup source, CachedTable table, GroupReplacer replacer) {
    synchronized (source.transferLock) {
      if (table.findGroups(source.getParts()).isEmpty()) {
        new GroupTransfer(source, table).copyGroup(replacer);
      }
    }
  }

  private void copyGroup(GroupReplacer replacer) {
    if (!target.tryAdmit()) {
      return;
    }
    try {
      for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
        copyBucket(bucket);
      }
      target.recordLoad(source.listLoadedBuckets(), List.copyOf(columns.values()));
      target.isMerged = true;
      target.isDivided = source.isDivided;
      replacer.publishCopy(source, target);
    } finally {
      target.releasePin();
    }
  }

  private void copyBucket(int bucket) {
    BucketDirectory directory = source.findDirectory(bucket);
    if (directory != null) {
      GroupWriter.writeGroup(
          target,
          LoadCause.DEMAND,
          (writer, budget) -> {
            target.addDirectory(bucket, directory, budget);
            directory.entries().forEach(entry -> copySegment(entry, writer, budget));
            return directory;
          });
    }
  }

  private void copySegment(BucketDirectory.Entry entry, GroupWriter writer, LoadBudget budget) {
    Segment original = source.tryPinSegment(entry.key(), List.of());
    if (original == null) {
      return;
    }
    try {
      Segment copy = writer.addSegment(entry.key(), original.getSourceRows());
      copy.isProtected = original.isProtected;
      columns.forEach((from, to) -> {
        if (original.getRowCount() > 0 && original.hasColumn(from)) {
          new ColumnStore(to, List.of(copy), budget).copyColumn(0, original, from);
        }
      });
    } finally {
      original.releasePin();
    }
    // Both segments reserve the shared arrays.
    EvictionQueue queue = source.getResources().queue();
    if (queue.isFull()) {
      queue.evictItem(original);
    }
  }
}
