package io.sluice.storage.cache.load;

import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Ownership;
import io.sluice.storage.cache.resource.BackgroundQueue;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.ExtractRequest;
import io.sluice.storage.segment.ExtractRowSource;
import io.sluice.storage.segment.ExtractSource;
import io.sluice.storage.segment.FileRowSource;
import io.sluice.storage.segment.RequestPriority;
import io.sluice.storage.segment.RowSource;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SliceFetcher;
import io.sluice.storage.source.TenantBuckets;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses where one load gets the rows that are neither in memory nor on disk. Calls block. */
final class LoadSource {
  private final SegmentLoad load;
  private final FileGroup group;
  private final LoadCause cause;
  private final ExtractSource peers;
  private final Function<ExtractRequest, byte[]> localDecoder;
  private final Ownership ownership;
  private final BackgroundQueue steps;
  private final long maxSliceBytes;

  /**
   * Creates the source of {@code load}, which fetches columns together up to {@code maxSliceBytes}.
   */
  LoadSource(
      SegmentLoad load,
      LoadCause cause,
      ExtractSource peers,
      Function<ExtractRequest, byte[]> localDecoder,
      Ownership ownership,
      BackgroundQueue steps,
      long maxSliceBytes) {
    this.steps = steps;
    this.load = load;
    this.group = load.group();
    this.cause = cause;
    this.peers = peers;
    this.localDecoder = localDecoder;
    this.ownership = ownership;
    this.maxSliceBytes = maxSliceBytes;
  }

  /** Returns a source that has fetched the missing columns, or null if none is missing. */
  @Nullable RowSource prefetchSource(LoadBudget budget) {
    // The tenant column is missing where the segment's rows have yet to be located.
    List<CachedColumn> columns =
        Stream.concat(
                Stream.of(group.getTable().listOrderColumns().getFirst()), load.columns().stream())
            .filter(column -> !load.keys().stream().allMatch(key -> isCached(key, column)))
            .toList();
    List<SegmentKey> keys =
        load.keys().stream()
            .filter(key -> !columns.stream().allMatch(column -> isCached(key, column)))
            .toList();
    if (keys.isEmpty()) {
      return null;
    }
    RowSource source = openSource(budget);
    source.prefetchColumn(keys, columns.getFirst().getIndex());
    return source;
  }

  /** Extracts of a small group read each of its files once, instead of once for each column. */
  RowSource openSource(LoadBudget budget) {
    if (cause == LoadCause.EXPORT) {
      throw new QueryException(SqlState.PROGRAM_LIMIT_EXCEEDED, "an export reads no source files");
    }

    if (peers == ExtractSource.NONE
        && (!group.isSmall()
            || !group.hasTenants()
            || group.hasOversizedChunk
            || group.getParts().size() == 1)) {
      return new FileRowSource(group::openData, steps.getIoExecutor());
    }

    return new ExtractRowSource(
        new SliceFetcher(
            group.selectBuckets(load.buckets()),
            peers,
            choosePriority(),
            chooseCopyMode(),
            this::decodeLocally,
            budget),
        this::planBatch,
        budget);
  }

  private RequestPriority choosePriority() {
    if (cause.isBackground()) {
      return steps.isFillUrgent() ? RequestPriority.URGENT_FILL : RequestPriority.BACKGROUND;
    }
    return cause == LoadCause.ARRIVAL && !SegmentLoader.isRemote(group)
        ? RequestPriority.ARRIVAL
        : RequestPriority.DEMAND;
  }

  private SliceFetcher.CopyMode chooseCopyMode() {
    if (cause == LoadCause.ARRIVAL || peers == ExtractSource.NONE) {
      return SliceFetcher.CopyMode.NEVER;
    }
    return cause.isBackground()
            && !ownership
                .listBuckets(group.getTable().getDefinition(), false)
                .intersects(load.buckets())
        ? SliceFetcher.CopyMode.AFTER_FIRST_OWNER
        : SliceFetcher.CopyMode.IF_CACHED;
  }

  /** Adds the columns that any of {@code keys} lacks, as far as their slices fit in memory. */
  private List<Integer> planBatch(Collection<SegmentKey> keys, int columnIndex) {

    CachedColumn required = group.getTable().getColumn(columnIndex);
    Set<CachedColumn> batch = new LinkedHashSet<>(List.of(required));
    if (required.isTenantColumn() && !load.columns().isEmpty()) {
      batch.addAll(group.getTable().listOrderColumns());
    }
    long rowCount =
        load.keys().isEmpty()
            ? load.rowCount() * load.buckets().cardinality() / TenantBuckets.COUNT
            : load.rowCount();
    for (CachedColumn column : load.columns()) {
      // A derived column is slow to compute, and a canceled load stops only between batches.
      if ((cause.isBackground()
              || (!column.isDerived()
                  && rowCount * CachedColumn.estimateRowBytes(List.copyOf(batch)) < maxSliceBytes))
          && (keys.isEmpty() || !keys.stream().allMatch(key -> isCached(key, column)))) {
        batch.add(column);
      }
    }
    return batch.stream().map(CachedColumn::getIndex).toList();
  }

  private byte[] decodeLocally(ExtractRequest request) {
    try {
      return localDecoder.apply(request);
    } catch (QueryException failure) {
      if (failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
        group.hasOversizedChunk = true;
      }
      throw failure;
    }
  }

  private boolean isCached(SegmentKey key, CachedColumn column) {
    return group.hasColumn(key, column)
        || (group.findDiskTier() instanceof DiskTier diskTier
            && SegmentLoader.isStored(diskTier, group, key, List.of(column), _ -> false));
  }
}
