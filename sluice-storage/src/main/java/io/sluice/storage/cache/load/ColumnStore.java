package io.sluice.storage.cache.load;

import io.sluice.columnar.Value;
import io.sluice.storage.cache.dictionary.DictionarySet;
import io.sluice.storage.cache.dictionary.SharedDictionary;
import io.sluice.storage.cache.group.CachedColumn;
import io.sluice.storage.cache.group.Segment;
import io.sluice.storage.cache.resource.LoadBudget;
import io.sluice.storage.disk.DiskTier;
import io.sluice.storage.segment.ColumnTarget;
import io.sluice.storage.segment.DictionaryDomain;
import io.sluice.storage.segment.EncodedColumn;
import io.sluice.storage.segment.SegmentBuilder;
import io.sluice.storage.segment.SegmentKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds one column to pinned segments of a file group, in memory and on disk. Calls block. */
public final class ColumnStore implements ColumnTarget {
  /** A smaller segment joins its tenant's dictionary even if its own values do not repeat. */
  private static final int MIN_INDEPENDENT_ROW_COUNT = 1 << 16;

  private final CachedColumn column;
  private final DictionarySet dictionarySet;
  private final List<Segment> segments;
  private final LoadBudget budget;
  private final boolean isUndecided;
  private final boolean isKey;

  public ColumnStore(CachedColumn column, List<Segment> segments, LoadBudget budget) {
    this.column = column;
    this.dictionarySet = column.getDictionarySet();
    this.segments = segments;
    this.budget = budget;
    this.isUndecided = !dictionarySet.isReferenced();
    this.isKey = column.isReferencedKey();
  }

  @Override
  public boolean hasDictionaries() {
    return dictionarySet.hasDictionaries();
  }

  @Override
  public boolean requiresDictionary(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    return isKey
        || (segment.getGroup().isSelfContained() && dictionarySet.hasDictionaries())
        || dictionarySet.hasRepeatedValues(segment.getKey())
        || (segment.getRowCount() < MIN_INDEPENDENT_ROW_COUNT
            && dictionarySet.findCurrentDomain(segment.getKey()) != null);
  }

  @Override
  public boolean acceptsDomain(int segmentIndex, DictionaryDomain domain) {
    Segment segment = segments.get(segmentIndex);
    return !segment.getGroup().isSelfContained()
        && dictionarySet.findCurrentDomain(segment.getKey()) == domain;
  }

  @Override
  public @Nullable EncodedColumn adoptValues(
      int segmentIndex, EncodedColumn values, int rowCount, DictionaryDomain domain) {
    SharedDictionary dictionary =
        dictionarySet.tryPinGrowingDictionary(segments.get(segmentIndex).getKey());
    if (dictionary == null) {
      return null;
    }
    try {
      EncodedColumn adopted =
          dictionary.getDomain() == domain && DictionaryDomain.countAdoptableValues(values) > 0
              ? dictionary.adoptColumn(values, rowCount, false, budget)
              : values;
      return adopted.getDomain() == domain ? adopted : null;
    } finally {
      dictionarySet.getResources().queue().release(dictionary.releaseAndEvict());
    }
  }

  @Override
  public void addColumn(int segmentIndex, EncodedColumn built) {
    Segment segment = segments.get(segmentIndex);
    publishColumn(segment, dictionarySet.shareColumn(built, segment, budget));
  }

  /** Adds {@code sourceColumn} of the pinned {@code source}, with the dictionary that it has. */
  public void copyColumn(int segmentIndex, Segment source, CachedColumn sourceColumn) {
    EncodedColumn encoded = source.getColumn(sourceColumn);
    DictionaryDomain domain = encoded.getDomain();
    if (domain == null) {
      addColumn(segmentIndex, encoded);
      return;
    }
    Segment segment = segments.get(segmentIndex);
    SharedDictionary dictionary = source.getDictionary(domain);
    dictionary.addPin();
    segment.attachDictionary(dictionary);
    publishColumn(segment, encoded);
  }

  /** Writes the column if the segment has it, and {@code diskTier} does not. */
  void storeColumn(int segmentIndex, DiskTier diskTier) {
    Segment segment = segments.get(segmentIndex);
    if (segment.getRowCount() > 0
        && segment.hasColumn(column)
        && findConstant(column, segment.getKey()) == null) {
      new ColumnRecord(diskTier, segment, column).writeColumn(segment, budget);
    }
  }

  /** Returns the value of {@code column} if it follows from {@code key}, or else null. */
  public static @Nullable Value findConstant(CachedColumn column, SegmentKey key) {
    return column.isTenantColumn() && key instanceof SegmentKey.Tenant(Value tenant)
        ? tenant
        : null;
  }

  /** Adds the column if it follows from the segment's key, and returns whether it does. */
  public boolean tryDeriveColumn(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    Value tenant = findConstant(column, segment.getKey());
    if (tenant != null) {
      addColumn(
          segmentIndex,
          SegmentBuilder.buildTenantColumn(dictionarySet.getType(), tenant, segment.getRowCount()));
    }
    return tenant != null;
  }

  /** Adds the column if the disk tier has it, and returns whether it does. */
  boolean tryRestoreColumn(int segmentIndex) {
    Segment segment = segments.get(segmentIndex);
    DiskTier diskTier = segment.getGroup().findDiskTier();
    if (diskTier == null) {
      return false;
    }
    EncodedColumn stored =
        new ColumnRecord(diskTier, segment, column).readColumn(segment::attachDictionary, budget);
    if (stored != null) {
      publishColumn(segment, stored);
    }
    return stored != null;
  }

  private void publishColumn(Segment segment, EncodedColumn encoded) {
    budget.reserveForItem(encoded.getRetainedBytes(), segment);
    segment.addColumn(column, encoded, isUndecided && DictionaryDomain.mayBeKey(encoded));
  }
}
