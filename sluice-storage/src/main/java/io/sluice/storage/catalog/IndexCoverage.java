package io.sluice.storage.catalog;

import static java.util.Objects.requireNonNull;

import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Value;
import io.sluice.columnar.VectorHasher;
import io.sluice.storage.catalog.IndexedSnapshot.DeletedPart;
import io.sluice.storage.catalog.IndexedSnapshot.LogVersion;
import io.sluice.storage.segmentstore.manifest.IndexedPart;
import io.sluice.storage.segmentstore.manifest.PartIndex;
import io.sluice.storage.segmentstore.manifest.TableManifest;
import io.sluice.storage.source.ColumnConstraint;
import io.sluice.storage.source.ColumnIdentity;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.Int64Range;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.TenantBuckets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between a table's snapshot and one version of its log in the segment store.
 * Immutable. Following a change of either takes time in proportion to that change and to the
 * difference, and selecting splits in proportion to the difference alone.
 */
public final class IndexCoverage {
  /**
   * A version of a table's log.
   *
   * @param partitionCount the partitions of a table without tenants
   */
  public record Log(LogVersion version, TableManifest manifest, int partitionCount) {}

  private final TableSnapshot table;
  private final int keyColumnIndex;
  private final Log log;

  /** An indexed part without one of these columns is read from its file. */
  private final Set<ColumnIdentity> requiredColumns;

  /** For each manifest that has any, its parts that are read from their files. */
  private final Map<ManifestSummary, Manifest> unindexedParts;

  private final Map<ManifestSummary, List<DeletedPart>> deletedParts;

  /** The log's parts that are not read from the store, by id. */
  private final Map<Long, IndexedPart> maskedParts;

  private final ManifestTree unindexedTree;
  private final IndexedSnapshot indexed;
  private final TenantEstimates estimates;
  private final long indexedRowCount;

  /** Compares {@code table}, which has files, with {@code log}. This visits all parts. */
  public static IndexCoverage compareParts(
      TableSnapshot table, int keyColumnIndex, Log log, Set<ColumnIdentity> requiredColumns) {
    Builder builder = new Builder(log, requiredColumns, table.getTree().createEmptyTree());
    log.manifest().parts().streamParts().forEach(builder::maskPart);
    table.getTree().streamManifests().forEach(builder::addManifest);
    return new IndexCoverage(table, keyColumnIndex, builder, null);
  }

  private IndexCoverage(
      TableSnapshot table, int keyColumnIndex, Builder builder, @Nullable IndexCoverage previous) {
    this.table = table;
    this.keyColumnIndex = keyColumnIndex;
    this.log = builder.log;
    this.requiredColumns = builder.requiredColumns;
    this.unindexedParts = builder.unindexedParts;
    this.deletedParts = builder.deletedParts;
    this.maskedParts = builder.maskedParts;
    this.unindexedTree = builder.buildTree();
    this.estimates =
        previous != null && previous.log == log
            ? previous.estimates
            : new TenantEstimates(log.manifest());

    this.indexedRowCount =
        table.getRowCount() - unindexedParts.values().stream().mapToLong(Manifest::countRows).sum();

    List<Int64Range> maskedRowIds =
        Int64Range.uniteRanges(maskedParts.values().stream().map(IndexedPart::getRowIds).toList());
    this.indexed =
        new IndexedSnapshot(
            table.getDefinition(),
            keyColumnIndex,
            log.version(),
            maskedRowIds,
            deletedParts.values().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(DeletedPart::firstRowId))
                .toList());
  }

  public TableSnapshot getTable() {
    return table;
  }

  public IndexLag measureLag() {
    return new IndexLag(
        Math.max(0, table.getRowCount() - indexedRowCount),
        log.manifest().level0().stream()
            .mapToLong(batch -> batch.endRowId() - batch.firstRowId())
            .sum());
  }

  public Log getLog() {
    return log;
  }

  /** Returns whether the log has exactly the parts of the snapshot. */
  public boolean isComplete() {
    return unindexedParts.isEmpty() && maskedParts.isEmpty();
  }

  /** Returns the coverage of an earlier or later snapshot, whose log has the same id. */
  public IndexCoverage followSnapshot(TableSnapshot next) {
    if (next == table) {
      return this;
    } else if (next.getDefinition().getId() != table.getDefinition().getId()) {
      return compareParts(next, keyColumnIndex, log, requiredColumns);
    }

    ManifestTree.Difference difference =
        ManifestTree.compareTrees(List.of(table.getTree()), List.of(next.getTree()));
    Builder builder = new Builder(this, log);
    difference.removed().forEach(builder::removeManifest);
    difference.added().forEach(builder::addManifest);
    return new IndexCoverage(next, keyColumnIndex, builder, this);
  }

  /** Returns the coverage by another version of the same log. */
  public IndexCoverage followLog(Log next) {
    if (next == log) {
      return this;
    }

    PartIndex parts = log.manifest().parts();
    Builder builder = new Builder(this, next);
    for (IndexedPart removed : parts.listPartsAbsentFrom(next.manifest().parts())) {
      // Only a search finds the manifest of a part that the snapshot still has.
      if (builder.maskedParts.remove(removed.partId()) == null) {
        return compareParts(table, keyColumnIndex, next, requiredColumns);
      }
    }
    next.manifest().parts().listPartsAbsentFrom(parts).forEach(builder::maskPart);
    unindexedParts.keySet().forEach(builder::addManifest);
    return new IndexCoverage(table, keyColumnIndex, builder, this);
  }

  /** See {@link TableSnapshot#selectSplits}. The splits list only the parts that are unindexed. */
  List<Split> selectSplits(List<ColumnConstraint> constraints) {
    ScanBounds bounds = table.analyzeConstraints(constraints);
    List<Split> fileSplits =
        table.selectSplits(
            bounds, unindexedTree, summary -> requireNonNull(unindexedParts.get(summary)));
    double matchingShare = table.getTree().estimateMatchingShare(bounds);
    if (matchingShare == 0 || indexedRowCount == 0) {
      return fileSplits;
    }

    double rowCount = matchingShare * (double) indexedRowCount;
    if (indexed.getTable().getLayout().tenantColumnIndex() < 0) {
      return Stream.concat(splitByPartition(bounds, rowCount), fileSplits.stream()).toList();
    }
    return attachTails(
        bounds.tenants() instanceof FlatVector tenants
            ? splitByTenant(bounds, tenants, rowCount)
            : splitByBucket(rowCount),
        fileSplits);
  }

  private Stream<Split> splitByPartition(ScanBounds bounds, double rowCount) {
    return IntStream.range(0, log.partitionCount())
        .mapToObj(partition ->
            table.createUnclusteredSplit(
                List.of(),
                bounds,
                Math.round(rowCount / log.partitionCount()),
                VectorHasher.hashWords(log.version().tableId(), partition),
                new Split.Indexed(indexed, indexed.getTable(), partition)));
  }

  private List<Split> splitByTenant(ScanBounds bounds, FlatVector tenants, double rowCount) {
    double tenantCount = table.getStatistics(table.getTenantColumnIndex()).distinctCount();
    List<Split> splits = new ArrayList<>(tenants.getRowCount());
    for (int row = 0; row < tenants.getRowCount(); row++) {
      if (!table.isExcludedTenant(tenants, row, bounds)) {
        Value tenant = tenants.getValue(row);
        double share = estimates.estimateTenantShare(tenant, tenantCount);
        splits.add(createSplit(tenant, TenantBuckets.getBucket(tenant), share * rowCount));
      }
    }
    return splits;
  }

  private List<Split> splitByBucket(double rowCount) {
    return IntStream.range(0, TenantBuckets.COUNT)
        .mapToObj(
            bucket -> createSplit(null, bucket, estimates.estimateBucketShare(bucket) * rowCount))
        .toList();
  }

  private Split createSplit(@Nullable Value tenant, int bucket, double rowCount) {
    return new Split(
        List.of(),
        tenant,
        bucket,
        (long) Math.ceil(rowCount),
        TenantBuckets.getPlacementKey(bucket),
        new Split.Indexed(indexed, indexed.getTable(), 0));
  }

  /**
   * Adds a small tail to the split of its indexed rows, whose dictionaries it then shares. A large
   * one keeps splits of its own, which can be divided among workers.
   */
  private List<Split> attachTails(List<Split> indexedSplits, List<Split> fileSplits) {
    if (fileSplits.isEmpty()) {
      return indexedSplits;
    } else if (table.getRowCount() - indexedRowCount > Split.MAX_TAIL_ROW_COUNT) {
      return Stream.concat(indexedSplits.stream(), fileSplits.stream()).toList();
    }

    // Both lists are in the order of the tenants or buckets, and the first has all of them.
    List<Split> splits = new ArrayList<>(indexedSplits.size());
    int tailIndex = 0;
    for (Split split : indexedSplits) {
      Split tail = tailIndex < fileSplits.size() ? fileSplits.get(tailIndex) : null;
      boolean hasTail =
          tail != null
              && tail.bucket() == split.bucket()
              && Objects.equals(tail.tenant(), split.tenant());
      splits.add(hasTail ? split.addFiles(fileSplits.get(tailIndex++)) : split);
    }
    splits.addAll(fileSplits.subList(tailIndex, fileSplits.size()));
    return splits;
  }

  private static final class Builder {
    final Log log;
    final Set<ColumnIdentity> requiredColumns;
    final Map<ManifestSummary, Manifest> unindexedParts = new LinkedHashMap<>();
    final Map<ManifestSummary, List<DeletedPart>> deletedParts = new LinkedHashMap<>();
    final Map<Long, IndexedPart> maskedParts = new HashMap<>();
    private final ManifestTree previousTree;
    private Set<ManifestSummary> previousLeaves = Set.of();

    Builder(Log log, Set<ColumnIdentity> requiredColumns, ManifestTree previousTree) {
      this.log = log;
      this.requiredColumns = requiredColumns;
      this.previousTree = previousTree;
    }

    Builder(IndexCoverage previous, Log log) {
      this(log, previous.requiredColumns, previous.unindexedTree);
      previousLeaves = previous.unindexedParts.keySet();
      unindexedParts.putAll(previous.unindexedParts);
      deletedParts.putAll(previous.deletedParts);
      maskedParts.putAll(previous.maskedParts);
    }

    void maskPart(IndexedPart part) {
      maskedParts.put(part.partId(), part);
    }

    /** Classifies the parts of a manifest that is new, or that has had unindexed ones. */
    void addManifest(ManifestSummary summary) {
      Manifest manifest = summary.getManifest();
      List<FilePart> unindexed = new ArrayList<>(0);
      List<DeletedPart> deleted = new ArrayList<>(0);
      for (FilePart part : manifest.parts()) {
        IndexedPart stored = log.manifest().parts().findPart(part.id());
        if (stored == null || !stored.columns().coversColumns(requiredColumns)) {
          unindexed.add(part);
          continue;
        }
        maskedParts.remove(part.id());
        if (part.hasDeletes()) {
          deleted.add(new DeletedPart(stored.firstRowId(), part));
        }
      }

      deletedParts.compute(summary, (_, _) -> deleted.isEmpty() ? null : deleted);
      unindexedParts.compute(
          summary, (_, _) -> unindexed.isEmpty() ? null : manifest.selectParts(unindexed));
    }

    void removeManifest(ManifestSummary summary) {
      unindexedParts.remove(summary);
      deletedParts.remove(summary);
      for (FilePart part : summary.getManifest().parts()) {
        if (log.manifest().parts().findPart(part.id()) instanceof IndexedPart stored) {
          maskPart(stored);
        }
      }
    }

    ManifestTree buildTree() {
      return previousTree.replaceManifests(
          previousLeaves.stream().filter(leaf -> !unindexedParts.containsKey(leaf)).toList(),
          unindexedParts.keySet().stream().filter(leaf -> !previousLeaves.contains(leaf)).toList());
    }
  }
}
