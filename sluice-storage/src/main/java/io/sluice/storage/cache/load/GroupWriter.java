package io.sluice.storage.cache.load;

import io.netty.buffer.Unpooled;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.FileGroup;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.cache.resource.StoredGroups;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.disk.RecordKey;
import io.sluice.storage.segment.BucketDirectory;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentCodec;
import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.SourceRows;
import io.sluice.storage.source.TenantBuckets;
import io.sluice.storage.store.MemoryBudget;
import io.sluice.storage.store.ReadCancellation;
import io.sluice.storage.store.ScratchBudget;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds directories and segments to a pinned file group, each from the disk tier if it is stored
 * there. The segments stay pinned until the writer is closed or hands them over. Calls block.
 */
public final class GroupWriter implements AutoCloseable {
  private final FileGroup group;
  private final @Nullable DiskTier diskTier;
  private final LoadBudget budget;
  private List<Segment> segments = new ArrayList<>();

  GroupWriter(FileGroup group, LoadBudget budget) {
    this.group = group;
    this.diskTier = group.findDiskTier();
    this.budget = budget;
  }

  /** Returns the result of {@code action}, or null if the memory does not suffice. */
  public static <T> @Nullable T writeGroup(
      FileGroup group, LoadCause cause, BiFunction<GroupWriter, LoadBudget, T> action) {
    if (!group.tryPin()) {
      return null;
    }
    try (LoadBudget budget =
            new LoadBudget(
                group.getResources().queue(),
                cause.mayEvict(),
                SegmentLoader.LOAD_CAPACITY_DIVISOR);
        GroupWriter writer = new GroupWriter(group, budget)) {
      return action.apply(writer, budget);
    } catch (QueryException failure) {
      if (LoadBudget.isRefusal(failure)) {
        return null;
      } else if (failure.getSqlState() == SqlState.UNDEFINED_FILE) {
        group.recordVanishedFile();
      }
      throw failure;
    } finally {
      group.releasePin();
    }
  }

  /** Reads the stored directories of {@code buckets}, and returns the buckets that have none. */
  public BitSet restoreDirectories(BitSet buckets) {
    for (int bucket : group.findUnknownBuckets(buckets).stream().toArray()) {
      BucketDirectory stored =
          readRecord(
              () -> RecordKey.forDirectory(group.getId(), bucket), GroupWriter::decodeDirectory);
      if (stored != null) {
        group.addDirectory(bucket, stored, budget);
      }
    }
    return group.findUnknownBuckets(buckets);
  }

  /**
   * Gives each of {@code buckets} that has none the directory of its tenants in {@code rowCounts}.
   */
  public void addDirectories(
      BitSet buckets, Map<SegmentKey, Integer> rowCounts, Predicate<SegmentKey> isSeparate) {
    Map<Integer, Map<SegmentKey, Integer>> rowCountsByBucket = new HashMap<>();
    rowCounts.forEach((key, rowCount) ->
        rowCountsByBucket
            .computeIfAbsent(key.getBucket(), _ -> new LinkedHashMap<>())
            .put(key, rowCount));
    for (int bucket : group.findUnknownBuckets(buckets).stream().toArray()) {
      BucketDirectory directory =
          BucketDirectory.divideTenants(
              bucket, rowCountsByBucket.getOrDefault(bucket, Map.of()), isSeparate);
      group.addDirectory(bucket, directory, budget);
    }
  }

  /** Adds the directory whose record has {@code content}. */
  public void addDirectory(int bucket, ByteBuffer content) {
    group.addDirectory(bucket, decodeDirectory(content), budget);
  }

  /** Adds a segment without columns. */
  public Segment addSegment(SegmentKey key, SourceRows rows) {
    segments.add(group.createSegment(key, rows, budget));

    return segments.getLast();
  }

  /**
   * Loads what the claimed segments of {@code load} lack. A canceled load ends after the column
   * that it is decoding, so a query that always times out still fills the cache.
   *
   * @param builder supplies the same builder whenever rows have to be decoded
   */
  void loadSegments(SegmentLoad load, Supplier<SegmentBuilder> builder) {
    List<CachedColumn> columns = load.columns();
    List<SegmentKey> absentKeys =
        load.listKeys().stream()
            .filter(key -> !tryPinSegment(key) && !tryRestoreSegment(key))
            .toList();
    if (!absentKeys.isEmpty()) {
      Iterator<SourceRows> located =
          builder
              .get()
              .locateSegments(absentKeys, group::locateKey, (int) load.rowCount())
              .iterator();
      for (SegmentKey key : absentKeys) {
        SourceRows rows = located.next();
        budget.release(rows.getRetainedBytes());
        addSegment(key, rows);
      }
    }
    for (CachedColumn column : columns) {
      if (loadColumn(column, builder) && ReadCancellation.isLoadCanceled()) {
        return;
      }
    }
  }

  /** Adds those claimed segments and columns of {@code load} that are in memory or stored. */
  void restoreSegments(SegmentLoad load) {
    for (SegmentKey key : load.keys()) {
      if (tryPinSegment(key) || tryRestoreSegment(key)) {
        for (CachedColumn column : load.columns()) {
          ColumnStore store = new ColumnStore(column, List.of(segments.getLast()), budget);
          if (!segments.getLast().hasColumn(column) && !store.tryDeriveColumn(0)) {
            var _ = store.tryRestoreColumn(0);
          }
        }
      }
    }
  }

  /** Adds the segment of {@code key} if it is in memory, and returns whether it is. */
  boolean tryPinSegment(SegmentKey key) {
    Segment segment = group.tryPinSegment(key, List.of());
    return segment != null && segments.add(segment);
  }

  /** Writes the group's parts and directories, and returns whether it may have further records. */
  public boolean tryStoreDirectories() {
    if (diskTier == null
        || group.isRetired()
        || !group
            .getResources()
            .storedGroups()
            .tryAddGroup(
                group.getId(),
                group.getTable().getDefinition(),
                new StoredGroups.Content(group.getParts(), group.getErasedRows()))) {
      return false;
    }
    for (int bucket = 0; bucket < TenantBuckets.COUNT; bucket++) {
      BucketDirectory directory = group.findDirectory(bucket);
      if (directory != null) {
        storeRecord(
            diskTier,
            RecordKey.forDirectory(group.getId(), bucket),
            _ -> ByteBuffer.wrap(directory.encode()));
      }
    }
    return true;
  }

  /** Writes what the disk tier lacks of the segments. The caller holds no claim. */
  public void storeSegments() {
    if (diskTier == null || !tryStoreDirectories()) {
      return;
    }
    List<ColumnStore> stores =
        group.listLoadedColumns().stream()
            .map(column -> new ColumnStore(column, segments, budget))
            .toList();
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);

      storeRecord(
          diskTier,
          group.createRecordKey(segment.getKey(), null),
          scratch -> SegmentCodec.encodeRows(segment.getSourceRows(), scratch));
      for (ColumnStore store : stores) {
        store.storeColumn(index, diskTier);
      }
    }
  }

  /** Hands over one pin of each segment. */
  List<Segment> takeSegments() {
    List<Segment> loaded = segments;
    segments = new ArrayList<>();
    return loaded;
  }

  @Override
  public void close() {
    segments.forEach(Segment::releasePin);
  }

  public static BucketDirectory decodeDirectory(ByteBuffer input) {
    return BucketDirectory.decode(Unpooled.wrappedBuffer(input.order(ByteOrder.BIG_ENDIAN)));
  }

  private boolean tryRestoreSegment(SegmentKey key) {
    SourceRows rows = readRecord(() -> group.createRecordKey(key, null), SegmentCodec::decodeRows);
    return rows != null && segments.add(group.createSegment(key, rows, budget));
  }

  /** Returns whether rows had to be decoded. */
  private boolean loadColumn(CachedColumn column, Supplier<SegmentBuilder> builder) {
    ColumnStore store = new ColumnStore(column, segments, budget);
    List<Segment> lacking = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      if (!segments.get(index).hasColumn(column)
          && !store.tryDeriveColumn(index)
          && !store.tryRestoreColumn(index)) {
        lacking.add(segments.get(index));
      }
    }
    if (!lacking.isEmpty()) {
      builder
          .get()
          .buildColumns(
              lacking.stream().map(Segment::getKey).toList(),
              lacking.stream().map(Segment::getSourceRows).toList(),
              column.getIndex(),
              new ColumnStore(column, lacking, budget));
    }
    return !lacking.isEmpty();
  }

  private void storeRecord(
      DiskTier target, RecordKey key, Function<MemoryBudget, ByteBuffer> encoder) {
    if (!target.hasRecord(key)) {
      try (ScratchBudget scratch = new ScratchBudget(budget)) {
        target.writeRecord(key, DiskTier.NO_DICTIONARY, encoder.apply(scratch));
      }
    }
  }

  private <T> @Nullable T readRecord(
      Supplier<RecordKey> key, Function<ByteBuffer, @Nullable T> decoder) {
    return diskTier == null ? null : diskTier.readRecord(key.get(), budget, decoder);
  }
}
