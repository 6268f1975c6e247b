package io.sluice.storage.cache;

import io.sluice.storage.segment.SegmentKey;
import io.sluice.storage.segment.TenantDirectory;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.SourceData;
import io.sluice.storage.source.SourceSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** An opened source set and its cached segments, each of which pins it. Thread-safe. */
public final class CachedSet extends CacheItem {
  private static final int RECENT_STREAM_COUNT = 31;

  final Map<SegmentKey, Segment> segments = new ConcurrentHashMap<>();
  volatile @Nullable TenantDirectory directory;

  private final SourceSet sourceSet;
  private final SourceData data;
  private final List<ColumnFamily> families;
  private final Consumer<CachedSet> onEviction;

  /** By column; null while undecided. A decision never changes, so a race only repeats it. */
  private final @Nullable Boolean[] referencedKeys;

  private final AtomicIntegerArray missCounts;
  private final AtomicIntegerArray streamHashes = new AtomicIntegerArray(RECENT_STREAM_COUNT);

  CachedSet(
      SourceSet sourceSet,
      SourceData data,
      List<ColumnFamily> families,
      Consumer<CachedSet> onEviction) {
    this.sourceSet = sourceSet;
    this.families = families;
    this.referencedKeys = new Boolean[families.size()];
    this.data = data;
    this.onEviction = onEviction;
    this.missCounts = new AtomicIntegerArray(data.getIndex().getLayout().columns().size());
  }

  public SourceData getData() {
    return data;
  }

  public RowGroupIndex getIndex() {
    return data.getIndex();
  }

  /** Returns the tenant directory, or null if no load has needed it yet. */
  public @Nullable TenantDirectory findDirectory() {
    return directory;
  }

  /** Pins and returns the segment of {@code key} if it is cached with all the given columns. */
  public @Nullable Segment tryPinSegment(SegmentKey key, int[] columnIndexes) {
    Segment segment = segments.get(key);
    return segment != null && segment.hasColumns(columnIndexes) && segment.tryPin()
        ? segment
        : null;
  }

  /** Counts one tenant's miss that involved a column, and returns the count so far. */
  public int recordMiss(int columnIndex) {
    return missCounts.incrementAndGet(columnIndex);
  }

  /** Notes a stream of these segments and columns, and returns whether it repeats a recent one. */
  public boolean recordStream(List<SegmentKey> keys, int[] columnIndexes) {
    int hash = Objects.hash(keys, Arrays.hashCode(columnIndexes));
    return streamHashes.getAndSet(Math.floorMod(hash, RECENT_STREAM_COUNT), hash) == hash;
  }

  public SourceSet getSourceSet() {
    return sourceSet;
  }

  long getId() {
    return sourceSet.id();
  }

  /** Returns those of {@code columnIndexes} that the segment of any of {@code keys} lacks. */
  int[] findMissingColumns(List<SegmentKey> keys, int[] columnIndexes) {
    return Arrays.stream(columnIndexes)
        .filter(column ->
            keys.stream()
                .map(segments::get)
                .anyMatch(segment -> segment == null || !segment.hasColumn(column)))
        .toArray();
  }

  ColumnFamily getFamily(int columnIndex) {
    return families.get(columnIndex);
  }

  /** Returns whether the column has been found to repeat in another table. Scans call this. */
  boolean isReferencedKey(int columnIndex) {
    Boolean isKey = referencedKeys[columnIndex];
    if (isKey == null && getFamily(columnIndex).isReferenced()) {
      isKey = getFamily(columnIndex).isReferencedKey(getIndex().getLayout());
      referencedKeys[columnIndex] = isKey;
    }
    return isKey != null && isKey;
  }

  @Override
  void removeFromOwner() {
    onEviction.accept(this);
  }

  @Override
  boolean isObsolete(LongPredicate setIds) {
    return setIds.test(getId());
  }
}
